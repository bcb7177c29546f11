#include "base/http/server.h"

#include <zlib.h>

#include <list>
#include <optional>

#include "base/http/beast.h"
#include "base/thread.h"

namespace pgdiode {
namespace {

constexpr Duration kPatience = 10s;  // For a whole request and its answer, however steadily they trickle.
constexpr size_t kMaxRequestBytes = 16 << 10;
constexpr const char* kPolicy =
    "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; "
    "base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'";

class Server final : public HttpServer {
 public:
  Server(const Fd& socket, Answer answer) : answer_(std::move(answer)), address_(Address::Of(socket)) {
    acceptor_.assign(address_.storage.ss_family == AF_INET ? Tcp::v4() : Tcp::v6(),
                     fcntl(socket.get(), F_DUPFD_CLOEXEC, 0));
    Accept();
    thread_ = StartThread("http", [this](const std::stop_token&) { io_.run(); });
  }
  ~Server() override { io_.stop(); }

  uint16_t port() const override { return address_.port(); }

 private:
  struct Connection {
    explicit Connection(Tcp::socket accepted) : socket(std::move(accepted)) {}

    Tcp::socket socket;
    asio::steady_timer deadline{socket.get_executor()};
    boost::beast::flat_buffer buffer{kMaxRequestBytes};
    std::optional<http::request_parser<http::empty_body>> request;
    http::response<http::string_body> response;
  };
  using Handle = std::shared_ptr<Connection>;

  // NOLINTBEGIN(misc-no-recursion): each step only schedules the next
  void Accept() {
    acceptor_.async_accept([this](const ErrorCode& error, Tcp::socket socket) {
      if (open_.size() >= (error ? 1 : kMaxConnections)) Close(Handle(open_.front()));
      if (error) {
        // Out of descriptors, most likely, and an immediate retry would spin.
        pause_.expires_after(10ms);
        pause_.async_wait([this](const ErrorCode&) { Accept(); });
        return;
      }
      // A child process must not keep a client's connection open.
      fcntl(socket.native_handle(), F_SETFD, FD_CLOEXEC);
      Read(std::make_shared<Connection>(std::move(socket)));
      Accept();
    });
  }

  void Read(const Handle& c) {
    open_.remove(c);
    open_.push_back(c);
    c->deadline.expires_after(kPatience);
    c->deadline.async_wait([this, c](const ErrorCode& cancelled) {
      if (!cancelled) Close(c);
    });
    c->request.emplace().header_limit(kMaxRequestBytes);
    http::async_read_header(c->socket, c->buffer, *c->request,
                            [this, c](const ErrorCode& error, size_t) { error ? Close(c) : Write(c); });
  }

  void Write(const Handle& c) {
    c->response = Respond(c->request->get());
    if (!c->request->is_done()) c->response.keep_alive(false);  // A body follows, and is not read.
    http::async_write(c->socket, c->response, [this, c](const ErrorCode& error, size_t) {
      error || !c->response.keep_alive() || !c->socket.is_open() ? Close(c) : Read(c);
    });
  }
  // NOLINTEND(misc-no-recursion)

  http::response<http::string_body> Respond(const http::request<http::empty_body>& request) const {
    const http::verb verb = request.method();
    const std::string_view target(request.target().data(), request.target().size());
    HttpResponse answer = verb == http::verb::get || verb == http::verb::head || verb == http::verb::options
                              ? answer_(target.substr(0, target.find('?')))
                              : HttpResponse{.status = 405, .body = "nothing here can be changed\n"};
    http::response<http::string_body> response(http::int_to_status(answer.status), request.version());
    response.set(http::field::allow, "GET, HEAD, OPTIONS");
    response.set(http::field::content_type, answer.type);
    response.set(http::field::cache_control, "no-store");
    response.set("Content-Security-Policy", kPolicy);
    response.set("X-Content-Type-Options", "nosniff");
    if (!answer.deflated.empty() && http::ext_list(request[http::field::accept_encoding]).exists("deflate")) {
      response.set(http::field::content_encoding, "deflate");
      answer.body = std::move(answer.deflated);
    }
    response.keep_alive(request.keep_alive());
    response.content_length(answer.body.size());
    if (verb != http::verb::head) response.body() = std::move(answer.body);
    return response;
  }

  void Close(const Handle& c) {
    ErrorCode ignored;
    c->socket.close(ignored);
    c->deadline.cancel();
    open_.remove(c);
  }

  const Answer answer_;
  const Address address_;
  asio::io_context io_{1};
  Tcp::acceptor acceptor_{io_};
  asio::steady_timer pause_{io_};
  std::list<Handle> open_;  // The one served longest ago comes first.
  std::jthread thread_;
};

}  // namespace

void HttpResponse::Deflate() {
  uLongf size = compressBound(body.size());
  deflated.resize(size);
  const int outcome = compress(reinterpret_cast<Bytef*>(deflated.data()), &size,
                               reinterpret_cast<const Bytef*>(body.data()), body.size());
  deflated.resize(outcome == Z_OK ? size : 0);
}

Result<std::unique_ptr<HttpServer>> HttpServer::Start(const Endpoint& listen, Answer answer) {
  const Fd socket = TRY(Listen(listen));
  try {
    return std::make_unique<Server>(socket, std::move(answer));
  } catch (const boost::system::system_error& error) {
    return Fail(fmt::format("cannot serve HTTP on {}: {}", listen.Text(), error.what()),
                "raise the limit on open files");
  }
}

}  // namespace pgdiode
