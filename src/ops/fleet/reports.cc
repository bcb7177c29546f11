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

void PollReports(const Fleet& fleet, Duration patience, std::optional<Duration> interval,
                 const std::function<void(size_t, Json)>& heard, const std::stop_token& stop) {
  AllowManyFiles();
  PollPlan plan{{}, "/status", patience, interval};
  if (fleet.members.size() == 1) plan.max_bytes = 32 << 20;  // It may be a whole fleet's server.
  for (const Fleet::Member& member : fleet.members) plan.servers.push_back(member.address);
  PollHttp(
      plan,
      [&](size_t index, const Result<std::string>& answer) {
        heard(index, ReportOf(fleet.members[index], answer));
      },
      stop);
}

}  // namespace pgdiode
