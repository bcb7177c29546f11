#include "hub/node/mirror_watch.h"

#include <netdb.h>
#include <poll.h>

#include <array>
#include <set>

namespace pgdiode {
namespace {

constexpr Duration kProbePause = 2s;
constexpr Duration kProbePatience = 2700ms;  // As long as the wrapper waits for a sign of life.
constexpr Duration kResolvePause = 30s;

// Connects, and sends nothing but the end of the stream. A server that runs then closes the connection, and
// logs nothing. For a frozen server, the kernel accepts the connection and no more happens.
void Probe(MirrorContacts& contacts) {
  std::vector<Fd> sockets;
  std::vector<pollfd> waiting;
  std::vector<MirrorContact*> probed;
  for (auto& [name, contact] : contacts) {
    if (!contact.address) continue;
    Fd socket = contact.address->OpenSocket(SOCK_STREAM | SOCK_NONBLOCK).value_or(Fd());
    if (!socket ||
        (connect(socket.get(), contact.address->get(), contact.address->size) != 0 && errno != EINPROGRESS)) {
      contact.failure = FailErrno("cannot connect").value().message;
      continue;
    }
    contact.failure = "it gives no sign of life";
    waiting.push_back({socket.get(), POLLOUT, 0});
    sockets.push_back(std::move(socket));
    probed.push_back(&contact);
  }

  Instant deadline = Now() + kProbePatience;
  for (size_t open = waiting.size(); open > 0;) {
    const auto left_ms = static_cast<int>(std::max<int64_t>((deadline - Now()) / 1ms, 0));
    if (poll(waiting.data(), waiting.size(), left_ms) == 0) return;
    for (size_t i = 0; i < waiting.size(); ++i) {
      if (std::exchange(waiting[i].revents, 0) == 0) continue;
      int error = 0;
      socklen_t size = sizeof error;
      getsockopt(waiting[i].fd, SOL_SOCKET, SO_ERROR, &error, &size);
      if (error == 0 && waiting[i].events == POLLOUT) {
        shutdown(waiting[i].fd, SHUT_WR);
        waiting[i].events = POLLIN;
        deadline = Now() + kProbePatience;  // This process may itself have stood still.
        continue;
      }
      probed[i]->failure = error == 0 ? "" : "cannot connect: " + std::system_category().message(error);
      waiting[i].fd = -1;
      --open;
    }
  }
}

}  // namespace

std::string MirrorContact::NumericHost() const {
  std::array<char, NI_MAXHOST> text{};
  if (address)
    getnameinfo(address->get(), address->size, text.data(), text.size(), nullptr, 0, NI_NUMERICHOST);
  return text.data();
}

MirrorContacts ContactMirrors(const std::vector<Endpoint>& mirrors, const std::stop_token& stop) {
  MirrorContacts contacts;
  for (const Endpoint& mirror : mirrors) {
    const Result<Address> address = stop.stop_requested() ? Fail("stopped") : Address::Resolve(mirror);
    contacts[mirror.Text()] = address ? MirrorContact{*address} : MirrorContact{{}, address.error().message};
  }
  Probe(contacts);
  return contacts;
}

MirrorWatch::MirrorWatch() {
  threads_.Every("hub-probe", kProbePause, [this] { ProbeAgain(); });
  threads_.Start("hub-resolve", [this](const std::stop_token& stop) {
    while (Sleep(kResolvePause, stop)) ResolveAgain(stop);
  });
}

void MirrorWatch::Watch(const std::vector<Endpoint>& mirrors, const std::stop_token& stop) {
  const MirrorContacts known = contacts();
  std::set<std::string> names;
  std::vector<Endpoint> added;
  for (const Endpoint& mirror : mirrors) {
    if (names.insert(mirror.Text()).second && !known.contains(mirror.Text())) added.push_back(mirror);
  }
  MirrorContacts found = ContactMirrors(added, stop);
  contacts_.With([&](MirrorContacts& contacts) {
    std::erase_if(contacts, [&](const auto& entry) { return !names.contains(entry.first); });
    contacts.merge(found);
  });
}

void MirrorWatch::ResolveAgain(const std::stop_token& stop) {
  for (const auto& entry : contacts()) {
    if (stop.stop_requested()) return;
    const Result<Address> address = Address::Resolve(Endpoint::Parse(entry.first).value_or(Endpoint{}));
    contacts_.With([&](MirrorContacts& contacts) {
      if (address && contacts.contains(entry.first)) contacts[entry.first].address = *address;
    });
  }
}

void MirrorWatch::ProbeAgain() {
  MirrorContacts probed = contacts();
  Probe(probed);
  contacts_.With([&](MirrorContacts& contacts) {
    for (const auto& [name, contact] : probed) {
      if (contacts.contains(name)) contacts[name].failure = contact.failure;
    }
  });
}

}  // namespace pgdiode
