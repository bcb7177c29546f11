// The checks of receivers and mirrors.
#include <boost/algorithm/string.hpp>
#include <fstream>
#include <future>

#include "base/http/poller.h"
#include "base/net/udp.h"
#include "base/text/json.h"
#include "base/units.h"
#include "link/channel/client.h"
#include "link/plants/health.h"
#include "ops/commission/check.h"
#include "ops/commission/forecast.h"
#include "standby/process/libraries.h"
#include "standby/process/programs.h"
#include "standby/readers/fitness.h"

namespace pgdiode {
namespace {

constexpr time_t kRenewalNotice = time_t{30} * 86'400;

// Asks other nodes over the channel, all at once, since each that is down takes seconds.
class Neighbours {
 public:
  Neighbours(const Keys& keys, Duration max_skew)
      : keys_(keys), tracker_(BeaconTracker(keys.verifier, max_skew)) {}

  // It is a failure if none answers and they are `needed`.
  void AskReceivers(const char* topic, const std::vector<Endpoint>& addresses, bool needed,
                    Checklist& found) {
    const auto answers = AskAll(addresses, [this](const Endpoint& address) {
      auto catalog = ReceiverClient(address, *keys_.channel, {}).Describe({});
      if (catalog)
        tracker_.With([&](BeaconTracker& tracker) { catalog->OfferBeacons(tracker, Now(), WallNow()); });
      return catalog;
    });
    const bool any = std::ranges::any_of(answers, [](const auto& answer) { return answer.has_value(); });
    for (size_t i = 0; i < addresses.size(); ++i) {
      if (Note(answers[i], topic, addresses[i], needed && !any ? Finding::kFailure : Finding::kWarning,
               found))
        catalogs_.emplace_back(addresses[i], *answers[i]);
    }
  }

  // Their only request is for a whole copy, so a handshake has to do.
  void GreetSiblings(const std::vector<Endpoint>& addresses, Checklist& found) const {
    const auto answers = AskAll(
        addresses, [this](const Endpoint& address) { return Channel::Connect(address, *keys_.channel, {}); });
    for (size_t i = 0; i < addresses.size(); ++i)
      Note(answers[i], "sibling", addresses[i], Finding::kWarning, found);
  }

  std::optional<HeardBeacon> beacon() const { return tracker_.Get().latest(); }
  // A beacon is judged as of then, so that it does not age while we wait for a node that is down.
  Instant began() const { return began_; }

  // From the newest run whose first frame a receiver still holds.
  std::optional<Inventory> PlantInventory() const {
    std::multimap<WallTime, std::pair<Endpoint, FetchRequest>, std::greater<>> firsts;
    for (const auto& [address, catalog] : catalogs_) {
      for (const RunSummary& run : catalog.runs) {
        if (run.held.empty() || catalog.EvictedOf(run.run) > 0) continue;
        const uint64_t first = run.held.begin()->lower();
        firsts.insert({run.facts.time, {address, {run.run, first, first + 1}}});
      }
    }
    for (const auto& [time, first] : firsts) {
      const auto frames = ReceiverClient(first.first, *keys_.channel, {}).Fetch(first.second);
      if (!frames) return std::nullopt;
      if (frames->empty() || !frames->front().SignedBy(keys_.verifier)) continue;
      const auto opened = frames->front().Open();
      if (const auto parsed = ParseInventory(opened ? opened->notes.inventory : "")) return *parsed;
    }
    return std::nullopt;
  }

 private:
  template <typename Ask, typename Answer = std::invoke_result_t<Ask, Endpoint>>
  static std::vector<Answer> AskAll(const std::vector<Endpoint>& addresses, Ask ask) {
    std::vector<std::future<Answer>> asked;
    asked.reserve(addresses.size());
    for (const Endpoint& address : addresses) asked.push_back(std::async(std::launch::async, ask, address));
    std::vector<Answer> answers;
    answers.reserve(asked.size());
    for (auto& answer : asked) answers.push_back(answer.get());
    return answers;
  }

  template <typename T>
  static bool Note(const Result<T>& answer, const char* topic, const Endpoint& address, Finding::Level level,
                   Checklist& found) {
    if (answer) {
      found.Ok(topic, address.Text() + " answers, and has this channel key");
    } else {
      const Error& error = answer.error();
      const bool named = error.message.find(address.Text()) != std::string::npos;
      found.Add(level, topic,
                {named ? error.message : address.Text() + ": " + error.message,
                 error.hint.empty() ? "start that node, and check its channel.listen and any firewall"
                                    : error.hint});
    }
    return answer.has_value();
  }

  const Keys& keys_;
  const Instant began_ = Now();
  Guarded<BeaconTracker> tracker_;
  std::vector<std::pair<Endpoint, Catalog>> catalogs_;
};

// Notes that the disk must hold the sender's quota. Returns the most that the receiver could take of it.
uint64_t NeedRoomForRepair(const ReceiverSettings& settings, const std::optional<HeardBeacon>& heard,
                           Checkup& checkup) {
  const SpaceNeed space = checkup.space.value_or(SpaceNeed{});
  if (heard && checkup.space) {
    const uint64_t senders = heard->beacon.limits.spool_quota_bytes;
    checkup.space->repair_bytes = senders - std::min(senders, space.used_bytes);
  }
  return settings.loan.Quota(settings.quota, UINT64_MAX, space.used_bytes, space.free_bytes);
}

// As a node with no privileges would get it.
void CheckSocketBuffer(Checklist& found) {
  const Fd probe(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  SetOption(probe, SOL_SOCKET, SO_RCVBUF, static_cast<int>(UdpInlet::kWantedBuffer / 2));
  int bytes = 0;
  socklen_t size = sizeof bytes;
  getsockopt(probe.get(), SOL_SOCKET, SO_RCVBUF, &bytes, &size);
  if (found.Expect(UdpInlet::Suffices(bytes), "buffer", {}, Finding::kWarning))
    found.Ok("buffer", "the kernel allows a socket buffer of " + FormatBytes(bytes));
}

void CheckReversePathFilter(Checklist& found) {
  const Path ports = "/proc/sys/net/ipv4/conf";
  std::vector<std::string> filtered;
  for (const std::string& port : RealDisk().List(ports).value_or(std::vector<std::string>())) {
    int mode = 0;
    std::ifstream(ports / port / "rp_filter") >> mode;
    if (mode != 0 && port != "default" && port != "lo") filtered.push_back(port);
  }
  if (filtered.empty()) return;
  found.Add(
      Finding::kUnknown, "rp_filter",
      {fmt::format("it is on for {}, so the sender's packets are dropped unless a route leads back to their "
                   "source, which this side does not know",
                   boost::join(filtered, ", ")),
       "give both ends addresses in one subnet, or set rp_filter to 0 for \"all\" and the fibre's port"});
}

void CheckFibre(const Endpoint& listen, Checkup& checkup) {
  Checklist& found = checkup.found;
  if (!checkup.running) {
    static std::mutex one_at_a_time;  // Historians that share a fibre share its port.
    const std::lock_guard lock(one_at_a_time);
    if (found.Expect(UdpInlet::Open(listen), "port", "correct link.listen"))
      found.Ok("port", listen.Text() + " is free for link.listen");
  }
  if (const auto route = FindRoute(listen);
      route && route->kind == Route::Kind::kMulticast && route->by_default) {
    found.Add(Finding::kWarning, "route",
              {fmt::format("group {} is joined on {}, by the default route", listen.host, route->device),
               fmt::format("if that is not the fibre's port, run `ip route add {} dev PORT`", listen.host)});
  }
  CheckSocketBuffer(found);
}

void CheckPrograms(const StandbyConfig& standby, std::optional<Inventory> plant, Checklist& found) {
  if (!plant) {
    found.Add(Finding::kUnknown, "postgres",
              {"no receiver can say yet which version, locales and extensions the plant has",
               "check again once a base copy has begun to arrive"});
    found.Expect(CheckBinDir(standby.bin_dir, standby.root), "postgres");
    return;
  }
  const int major = plant->version / 10000;
  plant->collation_users.clear();  // One database that would be refused is worth a finding.
  if (const auto programs = FindPrograms(standby.bin_dir, major, standby.root);
      found.Expect(programs, "postgres")) {
    found.Ok("postgres", fmt::format("{} has PostgreSQL {}, as the plant does",
                                     standby.root.Locate(*programs).string(), major));
    if (const auto older =
            WarningOfOlderRelease(*plant, VersionOfPrograms(*programs, standby.root).value_or(0)))
      found.Add(Finding::kWarning, "postgres", *older);
  }
  found.Expect(ExtensionLibrary(major), "postgres");
  if (const auto objection = ObjectionOfSystem(*plant, major, CLibrary(standby.root))) {
    found.Add(Finding::kFailure, "locales", *objection);
  } else {
    found.Ok("locales", standby.root.Name() + " has the plant's C library locales");
  }
  std::vector<std::string> extensions;
  for (const Inventory::Extension& extension : plant->extensions) {
    if (extension.name != "plpgsql") extensions.push_back(extension.name + " " + extension.version);
  }
  if (!extensions.empty()) {
    found.Add(Finding::kUnknown, "extensions",
              {"the plant has " + boost::join(extensions, ", ") +
                   ". Only a running standby can say if this machine does",
               "install them. `pgdiode status` names any that is missing"});
  }
}

// Only the running mirror knows what keeps its standby from answering.
void CheckState(const Endpoint& status_listen, Checklist& found) {
  const Json status = AskStatus(status_listen);
  if (TextAt(status, "state") != StateName(State::kHalted)) return;
  constexpr std::string_view kHint = ". Hint: ";
  const std::string reason = TextAt(status, "reason");
  const size_t hint = reason.find(kHint);
  found.Add(Finding::kFailure, "state",
            {reason.substr(0, hint),
             hint == std::string::npos ? "see `pgdiode status`" : reason.substr(hint + kHint.size())});
}

}  // namespace

// Loading the configuration has shown that the files can be read, and that the key fits and is private.
void CheckTls(const TlsFiles& tls, Checklist& found) {
  if (tls.key.empty()) return found.Ok("tls", "it will sign its own certificate");
  const auto chain = LoadCertificates(tls.certificate);
  if (!found.Expect(chain, "tls")) return;
  time_t soon = time(nullptr) + kRenewalNotice;
  for (const auto& certificate : *chain) {
    const std::string name = Subject(*certificate);
    const ASN1_TIME* end = X509_get0_notAfter(certificate.get());
    const std::string cure = "renew it. A change to the file takes effect at once";
    if (X509_cmp_current_time(end) < 0 || X509_cmp_current_time(X509_get0_notBefore(certificate.get())) > 0) {
      found.Add(Finding::kFailure, "tls", {"the certificate of " + name + " is not valid now", cure});
    } else if (X509_cmp_time(end, &soon) < 0) {
      found.Add(Finding::kWarning, "tls", {"the certificate of " + name + " ends within 30 days", cure});
    } else {
      found.Ok("tls", "the certificate of " + name + " is valid");
    }
  }
}

Json AskStatus(const Endpoint& status_listen) {
  Json status;
  PollHttp({{status_listen}, "/status", 2s}, [&](size_t /*index*/, const Result<std::string>& answer) {
    status = Json::parse(answer.value_or(""), nullptr, /*allow_exceptions=*/false);
  });
  return status;
}

void CheckReceiver(const ReceiverConfig& config, Checkup& checkup) {
  Checklist& found = checkup.found;
  NeedSpace(config, config.settings.quota, checkup);
  CheckPort("channel.listen", config.channel, checkup);
  if (config.link) CheckFibre(*config.link, checkup);
  if (config.link2) CheckFibre(*config.link2, checkup);
  Neighbours neighbours(config.keys, config.settings.max_skew);
  if (checkup.running) neighbours.AskReceivers("channel", {config.channel}, true, found);
  if (config.link && !neighbours.beacon()) CheckReversePathFilter(found);
  neighbours.AskReceivers("peer", config.peers, !config.link, found);
  const uint64_t most = NeedRoomForRepair(config.settings, neighbours.beacon(), checkup);
  found.Add(JudgeBeacon(neighbours.beacon(), most, neighbours.began()));
}

Result<> CheckReceiversRoom(const std::vector<ReceiverConfig>& receivers) {
  const auto room_of = [](const ReceiverConfig& config) -> Result<std::optional<SpaceNeed>> {
    Checkup checkup;
    Neighbours neighbours(config.keys, config.settings.max_skew);
    neighbours.AskReceivers("channel", {config.channel}, false, checkup.found);
    const auto heard = neighbours.beacon();
    if (!heard) return std::nullopt;
    NeedSpace(config, config.settings.quota, checkup);
    const uint64_t most = NeedRoomForRepair(config.settings, heard, checkup);
    auto trouble = QuotaTrouble(heard->beacon.limits.spool_quota_bytes, most);
    if (!trouble) return checkup.space;
    trouble->message.insert(0, fmt::format("for the receiver in {}, ", config.data_dir.string()));
    return Fail(*trouble);
  };
  std::vector<std::future<Result<std::optional<SpaceNeed>>>> asked;
  asked.reserve(receivers.size());
  for (const ReceiverConfig& config : receivers)
    asked.push_back(std::async(std::launch::async, room_of, std::cref(config)));
  std::vector<SpaceNeed> needs;
  for (auto& answer : asked) {
    if (const std::optional<SpaceNeed> need = TRY(answer.get())) needs.push_back(*need);
  }
  for (const Finding& finding : JudgeSpace(needs).all) {
    if (finding.level == Finding::kFailure) return Fail(finding.message, finding.hint);
  }
  return {};
}

void CheckMirror(const MirrorConfig& config, Checkup& checkup) {
  Checklist& found = checkup.found;
  CheckPort("postgres.listen", Endpoint{config.standby.host, config.standby.port}, checkup);
  CheckPort("channel.listen", config.channel, checkup);
  if (config.archive) CheckPort("archive.listen", config.archive->listen, checkup);
  CheckTls(config.standby.tls, found);
  if (checkup.running && config.status_listen) CheckState(*config.status_listen, found);
  Neighbours neighbours(config.keys, config.max_skew);
  neighbours.AskReceivers("receiver", config.receivers, true, found);
  neighbours.GreetSiblings(config.siblings, found);
  CheckPrograms(config.standby, neighbours.PlantInventory(), found);
  const auto heard = neighbours.beacon();
  const uint64_t database = heard ? heard->beacon.copy.estimated_bytes : 0;
  NeedSpace(config, 2 * database + static_cast<uint64_t>(kMirrorWorkingBytes), checkup);
  found.Add(JudgeBeacon(heard, std::nullopt, neighbours.began()));
}

}  // namespace pgdiode
