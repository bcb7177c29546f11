#include "ops/fleet/reports.h"

#include "base/http/poller.h"

namespace pgdiode {
namespace {

constexpr int kMaxDepth = 20;            // Copying and printing JSON recurse.
constexpr size_t kMaxKeys = 1000;        // Of one object, in which each is found by a linear search.
constexpr size_t kMaxObjects = 500'000;  // And arrays. A node's status has under 100.

// Whether it is small enough to be parsed quickly. This builds nothing.
bool IsModest(const std::string& text) {
  struct TooLarge {};
  std::array<size_t, kMaxDepth + 1> keys{};  // Of the open object at each depth.
  size_t objects = 0;
  const auto count = [&](int depth, Json::parse_event_t event, const Json&) {
    using Event = Json::parse_event_t;
    if (event == Event::key && ++keys.at(depth - 1) > kMaxKeys) throw TooLarge();
    if (event != Event::object_start && event != Event::array_start) return false;
    if (depth > kMaxDepth || ++objects > kMaxObjects) throw TooLarge();
    keys.at(depth) = 0;
    return false;
  };
  try {
    std::ignore = Json::parse(text, count, /*allow_exceptions=*/false);
    return true;
  } catch (const TooLarge&) {
    return false;
  }
}

Json Located(Json status, const Fleet::Member& member) {
  status["address"] = member.address.Text();
  if (!member.name.empty() && TextAt(status, "name").empty()) status["name"] = member.name;
  if (member.listen && TextAt(status, "listen").empty()) status["listen"] = member.listen->Text();
  // A node that listens on every address can be reached at the one that we know.
  if (const auto listen = Endpoint::Parse(TextAt(status, "listen"));
      listen && (listen->host == "0.0.0.0" || listen->host == "::"))
    status["listen"] = Endpoint{member.address.host, listen->port}.Text();
  return status;
}

Json Unreachable(const Fleet::Member& member, const char* cause, const std::string& reason) {
  return Located({{"role", member.role},
                  {"historian", member.historian},
                  {"state", "unreachable"},
                  {"cause", cause},
                  {"reason", reason}},
                 member);
}

// A site's balancer answers a probe with a byte if it has no mirror to offer.
Json BalancerReport(const Fleet::Member& balancer, const Result<std::string>& answer) {
  if (!answer) return Unreachable(balancer, "no_answer", answer.error().message);
  return Located({{"role", balancer.role},
                  {"historian", balancer.historian},
                  {"state", "live"},
                  {"open", answer->empty()}},
                 balancer);
}

// Nodes on several machines can have one address, such as a loopback one. Only a name tells which has
// answered.
Json SharedAddressReport(const Fleet::Member& member, const Result<std::string>& answer) {
  Json report = ReportOf({member.historian, member.role, member.address}, answer);
  if (TextAt(report, "state") == "unreachable" || TextAt(report, "name") == member.name)
    return Located(std::move(report), member);
  return Unreachable(member, "wrong_node",
                     fmt::format("another node has the address {} too", member.address.Text()));
}

}  // namespace

Json ReportOf(const Fleet::Member& member, const Result<std::string>& answer) {
  if (!answer) return Unreachable(member, "no_answer", answer.error().message);
  Json status = IsModest(*answer) ? Json::parse(*answer, nullptr, /*allow_exceptions=*/false) : Json();
  const std::string role = TextAt(status, "role");
  const std::string historian = TextAt(status, "historian");
  if (role.empty() || TextAt(status, "state").empty())
    return Unreachable(member, "wrong_node", "something answers that is not a pgdiode node");
  if (!member.role.empty() && (historian != member.historian || role != member.role)) {
    const std::string whose = historian.empty() ? "" : fmt::format(" of historian \"{}\"", historian);
    return Unreachable(member, "wrong_node", fmt::format("a {}{} answers there", role, whose));
  }
  return Located(std::move(status), member);
}

std::vector<Fleet::Member> ListReporters(const Fleet& fleet) {
  std::vector<Fleet::Member> all = fleet.members;
  for (const auto& [historian, addresses] : fleet.balancers) {
    for (const Endpoint& address : addresses) all.push_back({historian, "balancer", address});
  }
  return all;
}

void PollReports(const Fleet& fleet, Duration patience, std::optional<Duration> interval,
                 const std::function<void(size_t, Json)>& heard, const std::stop_token& stop) {
  AllowManyFiles();
  PollPlan plan{{}, "/status", patience, interval};
  if (fleet.members.size() == 1) plan.max_bytes = 32 << 20;  // It may be a whole fleet's server.
  std::map<std::string, int> users;                          // Of each address.
  for (const Fleet::Member& member : fleet.members) {
    plan.servers.push_back(member.address);
    ++users[member.address.Text()];
  }
  const std::vector<Fleet::Member> reporters = ListReporters(fleet);
  for (const Fleet::Member& balancer : std::span(reporters).subspan(fleet.members.size()))
    plan.probed.push_back(balancer.address);
  PollHttp(
      plan,
      [&](size_t index, const Result<std::string>& answer) {
        const Fleet::Member& member = reporters[index];
        if (index >= fleet.members.size()) return heard(index, BalancerReport(member, answer));
        heard(index, users[member.address.Text()] > 1 ? SharedAddressReport(member, answer)
                                                      : ReportOf(member, answer));
      },
      stop);
}

}  // namespace pgdiode
