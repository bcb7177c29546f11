#include "hub/node/mirror_watch.h"

#include <netdb.h>
#include <poll.h>

#include <algorithm>
#include <array>
#include <set>

namespace pgdiode {
namespace {

constexpr Duration kProbePause = 2s;
constexpr Duration kProbePatience = 2700ms;  // As long as the wrapper waits for a sign of life.
constexpr Duration kResolvePause = 30s;      // While the mirror answers.

// Connects, and sends nothing but the end of the stream. A server that runs then closes the connection, and
// logs nothing. For a frozen server, the kernel accepts the connection and no more happens.
void ProbeAddresses(std::vector<MirrorContact>& contacts) {
  std::vector<Fd> sockets;
  std::vector<pollfd> waiting;
  std::vector<MirrorContact*> probed;
  for (MirrorContact& contact : contacts) {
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

// Tries every candidate. A contact keeps its address unless only another one answers.
void Probe(MirrorContacts& contacts) {
  std::vector<MirrorContact> tries;
  for (const auto& [name, contact] : contacts) {
    for (const Address& address : contact.candidates) tries.push_back({address});
  }
  ProbeAddresses(tries);
  auto next = tries.begin();
  for (auto& entry : contacts) {
    MirrorContact& contact = entry.second;
    if (contact.candidates.empty()) continue;
    const auto first = std::exchange(next, next + std::ssize(contact.candidates));
    const MirrorContact& best = *std::ranges::max_element(first, next, {}, [&](const MirrorContact& tried) {
      return std::pair(tried.failure.empty(), tried.address == contact.address);
    });
    contact.address = best.address;
    contact.failure = best.failure;
  }
}

// One round of lookups. A host that has failed is not asked for again, since each failure may take seconds.
class Lookups {
 public:
  Result<std::vector<Address>> Find(const Endpoint& mirror, const std::stop_token& stop) {
    if (stop.stop_requested()) return Fail("stopped");
    if (const auto known = failed_.find(mirror.host); known != failed_.end()) return Fail(known->second);
    Result<std::vector<Address>> found = Address::ResolveAll(mirror);
    if (!found) failed_.emplace(mirror.host, found.error());
    return found;
  }

 private:
  std::map<std::string, Error> failed_;
};

}  // namespace

std::string MirrorContact::NumericHost() const {
  std::array<char, NI_MAXHOST> text{};
  if (address)
    getnameinfo(address->get(), address->size, text.data(), text.size(), nullptr, 0, NI_NUMERICHOST);
  return text.data();
}

MirrorContacts ContactMirrors(const std::vector<Endpoint>& mirrors, const std::stop_token& stop) {
  MirrorContacts contacts;
  Lookups lookups;
  for (const Endpoint& mirror : mirrors) {
    const auto found = lookups.Find(mirror, stop);
    contacts[mirror.Text()] =
        found ? MirrorContact{.candidates = *found} : MirrorContact{{}, found.error().message};
  }
  Probe(contacts);
  return contacts;
}

MirrorWatch::MirrorWatch() {
  threads_.Every("hub-probe", kProbePause, [this] { ProbeAgain(); });
  threads_.Start("hub-resolve", [this](const std::stop_token& stop) {
    for (int64_t round = 1; Sleep(kProbePause, stop); ++round)
      ResolveAgain(round % (kResolvePause / kProbePause) != 0, stop);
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

void MirrorWatch::ResolveAgain(bool only_failed, const std::stop_token& stop) {
  Lookups lookups;
  for (const auto& entry : contacts()) {
    if (only_failed && entry.second.failure.empty()) continue;
    const auto found = lookups.Find(Endpoint::Parse(entry.first).value_or(Endpoint{}), stop);
    contacts_.With([&](MirrorContacts& contacts) {
      if (found && contacts.contains(entry.first)) contacts[entry.first].candidates = *found;
    });
  }
}

void MirrorWatch::ProbeAgain() {
  MirrorContacts probed = contacts();
  Probe(probed);
  contacts_.With([&](MirrorContacts& contacts) {
    for (const auto& [name, contact] : probed) {
      if (!contacts.contains(name)) continue;
      contacts[name].address = contact.address;
      contacts[name].failure = contact.failure;
    }
  });
}

}  // namespace pgdiode
