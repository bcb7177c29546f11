#include "ops/node/control.h"

#include <fcntl.h>
#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/un.h>

#include "base/crypto/secret.h"
#include "base/sweep.h"
#include "base/thread.h"

namespace pgdiode {
namespace {

constexpr size_t kMaxMessage = 32 << 10;
constexpr int kMaxStreamMessage = 400 << 10;  // Linux lets any process have this much in a socket.
constexpr Duration kCommandPatience = 1s;     // From a giver's connecting until its command.
constexpr Duration kStartPatience = 2min;
// A reply is kDone, or else kFailed, the message, a zero byte and the hint.
constexpr char kDone = CommandStream::kDone;
constexpr char kFailed = '-';

Fd OpenDirectory(const Path& path) { return Fd(open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC)); }

// Makes a socket and binds or connects it. The directory's own path may be too long for an address.
Fd SocketAt(const Fd& directory, const std::string& name, int (*attach)(int, const sockaddr*, socklen_t)) {
  sockaddr_un address{.sun_family = AF_UNIX};
  fmt::format("/proc/self/fd/{}/{}", directory.get(), name)
      .copy(address.sun_path, sizeof address.sun_path - 1);
  Fd made(socket(AF_UNIX, SOCK_SEQPACKET | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!made || attach(made.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) != 0)
    return Fd();
  return made;
}

bool Send(const Fd& socket, std::string_view message) {
  return send(socket.get(), message.data(), std::min(message.size(), kMaxMessage), MSG_NOSIGNAL) > 0;
}

// Empty if the deadline comes first, or the other end has closed.
std::string Receive(const Fd& socket, Instant deadline) {
  pollfd ready{.fd = socket.get(), .events = POLLIN};
  while (poll(&ready, 1, 100) <= 0 && Now() < deadline) {
  }
  std::string message(kMaxMessage, '\0');
  message.resize(std::max<ssize_t>(0, recv(socket.get(), message.data(), message.size(), MSG_DONTWAIT)));
  return message;
}

bool HasClosed(const Fd& peer) {
  pollfd closed{.fd = peer.get(), .events = POLLRDHUP};
  return poll(&closed, 1, 0) > 0;
}

Fd Connect(const Path& path, const Fd& directory) {
  for (const std::string& name : RealDisk().List(path).value_or(std::vector<std::string>())) {
    if (Fd node = SocketAt(directory, name, connect)) return node;
  }
  return Fd();
}

Result<> OutcomeOf(const std::string& reply, const Path& data_dir) {
  if (reply.starts_with(kDone)) return {};
  if (reply.empty()) {
    return Fail(Error{fmt::format("the node in {} did not answer", data_dir.string()),
                      "it will not begin the command now. Its log says whether it had begun already",
                      SentCommand::kUnanswered});
  }
  const size_t end = std::min(reply.find('\0'), reply.size());
  return Fail(reply.substr(1, end - 1), reply.substr(std::min(end + 1, reply.size())));
}

std::string ReplyOf(const Result<>& outcome) {
  return outcome ? std::string(1, kDone) : kFailed + outcome.error().message + '\0' + outcome.error().hint;
}

Result<Fd> AwaitNode(const Path& data_dir, Duration patience) {
  const auto not_running =
      Fail("no node is running in " + data_dir.string(), "start it, and run this on its machine");
  const Path path = data_dir / ControlSocket::kDirectory;
  const Fd directory = OpenDirectory(path);
  if (!directory && errno == ENOENT) return not_running;
  if (!directory || (eaccess(path.c_str(), W_OK) != 0 && errno == EACCES))
    return FailErrno("cannot use " + path.string(), "run this as the node's user");
  const Instant deadline = Now() + std::min(patience, kStartPatience);
  Fd node;
  while (!(node = Connect(path, directory))) {
    if (Now() > deadline) return not_running;
    Sleep(10ms, {});
  }
  return node;
}

}  // namespace

ControlSocket::ControlSocket(const Path& data_dir) : directory_(data_dir / kDirectory) {
  if (const Result<> opened = Open(); !opened)
    spdlog::warn("no command can reach this node for now: {}", opened.error().message);
}

ControlSocket::~ControlSocket() {
  if (listener_) std::ignore = RealDisk().Remove(path_);
}

// A mirror's PostgreSQL runs as the same user, and Landlock cannot keep it from connecting to a socket. It
// does keep it from listing this directory, so the name is random. /proc/net/unix shows only the name of the
// draft.
Result<> ControlSocket::Open() {
  Disk& disk = RealDisk();
  TRY(Sweep(disk, directory_, std::regex("draft|[0-9a-f]{32}")));
  const Path draft = directory_ / "draft";
  Fd listener = SocketAt(OpenDirectory(directory_), draft.filename(), bind);
  if (!listener || chmod(draft.c_str(), 0600) != 0) return FailErrno("cannot create " + draft.string());
  path_ = directory_ / fmt::format("{:016x}{:016x}", RandomNumber(), RandomNumber());
  TRY(disk.Rename(draft, path_));
  if (listen(listener.get(), SOMAXCONN) != 0) return FailErrno("cannot listen in " + directory_.string());
  listener_ = std::move(listener);
  return {};
}

void GivenCommand::Answer(const Result<>& outcome) const { Send(giver, ReplyOf(outcome)); }

std::optional<GivenCommand> ControlSocket::Next() {
  if (!listener_ && !Open()) return std::nullopt;
  while (Fd giver{accept4(listener_.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC)}) {
    std::string text = Receive(giver, Now() + kCommandPatience);
    if (!text.empty() && !HasClosed(giver)) return GivenCommand{std::move(text), std::move(giver)};
  }
  return std::nullopt;
}

void ControlSocket::Serve(const Act& act) {
  while (const std::optional<GivenCommand> command = Next()) command->Answer(act(command->text));
}

std::optional<SentCommand> SentCommand::To(pid_t pid, const Path& data_dir, const std::string& command) {
  const Path path = data_dir / ControlSocket::kDirectory;
  Fd node = Connect(path, OpenDirectory(path));
  ucred peer{};
  socklen_t size = sizeof peer;
  if (!node || getsockopt(node.get(), SOL_SOCKET, SO_PEERCRED, &peer, &size) != 0 || peer.pid != pid ||
      !Send(node, command))
    return std::nullopt;
  return SentCommand(std::move(node), data_dir);
}

std::optional<Result<>> SentCommand::Outcome() const {
  pollfd ready{.fd = node_.get(), .events = POLLIN};
  if (poll(&ready, 1, 0) <= 0) return std::nullopt;
  return OutcomeOf(Receive(node_, Now()), data_dir_);
}

Result<CommandStream> CommandStream::Begin(const Path& data_dir, const std::string& command) {
  Fd node = TRY(AwaitNode(data_dir, 10s));
  if (!pgdiode::Send(node, command)) return FailErrno("cannot reach the node in " + data_dir.string());
  return CommandStream(std::move(node), data_dir);
}

CommandStream::CommandStream(Fd socket, Path data_dir)
    : socket_(std::move(socket)), data_dir_(std::move(data_dir)), received_(kMaxStreamMessage) {
  setsockopt(socket_.get(), SOL_SOCKET, SO_SNDBUF, &kMaxStreamMessage, sizeof kMaxStreamMessage);
}

Result<> CommandStream::Send(char kind, ByteView bytes, const std::stop_token& stop) const {
  Bytes message{static_cast<uint8_t>(kind)};
  ByteWriter(message).Raw(bytes);
  pollfd room{.fd = socket_.get(), .events = POLLOUT};
  while (send(socket_.get(), message.data(), message.size(), MSG_NOSIGNAL) < 0) {
    if (errno != EAGAIN || stop.stop_requested()) return FailErrno("cannot reach the command's other end");
    poll(&room, 1, 100);
  }
  return {};
}

Result<std::optional<CommandStream::Message>> CommandStream::Receive(Instant deadline) {
  pollfd ready{.fd = socket_.get(), .events = POLLIN};
  ssize_t size = 0;
  // A reset only says that the other end left a message unread, and its own are still to come.
  while ((size = recv(socket_.get(), received_.data(), received_.size(), 0)) < 0 &&
         (errno == EAGAIN || errno == ECONNRESET)) {
    if (errno == EAGAIN && Now() >= deadline) return std::nullopt;
    poll(&ready, 1, 100);
  }
  if (size <= 0)
    return Fail(fmt::format("the node in {} has stopped", data_dir_.string()),
                "run this again once it has started");
  const ByteView bytes = ByteView(received_).first(size);
  if (bytes[0] == kFailed) TRY(OutcomeOf(std::string(AsText(bytes)), data_dir_));
  return Message{static_cast<char>(bytes[0]), bytes.subspan(1)};
}

void CommandStream::Answer(const Result<>& outcome) const {
  pollfd room{.fd = socket_.get(), .events = POLLOUT};
  poll(&room, 1, static_cast<int>(kCommandPatience / 1ms));
  pgdiode::Send(socket_, ReplyOf(outcome));
}

Result<> SendCommand(const Path& data_dir, const std::string& command, Duration patience) {
  const Fd node = TRY(AwaitNode(data_dir, patience));
  return OutcomeOf(Send(node, command) ? Receive(node, Now() + patience) : "", data_dir);
}

}  // namespace pgdiode
