#include "ops/fleet/reports.h"

#include "base/http/poller.h"

namespace pgdiode {
namespace {

constexpr int kMaxDepth = 10;  // Copying and printing JSON recurse.

Json Unreachable(const Fleet::Member& member, const char* cause, const std::string& reason) {
  return {{"role", member.role},    {"historian", member.historian},
          {"state", "unreachable"}, {"cause", cause},
          {"reason", reason},       {"address", member.address.Text()}};
}

}  // namespace

Json ReportOf(const Fleet::Member& member, const Result<std::string>& answer) {
  if (!answer) return Unreachable(member, "no_answer", answer.error().message);
  const auto shallow = [](int depth, Json::parse_event_t, const Json&) { return depth <= kMaxDepth; };
  Json status = Json::parse(*answer, shallow, /*allow_exceptions=*/false);
  const std::string role = TextAt(status, "role");
  const std::string historian = TextAt(status, "historian");
  if (role.empty() || TextAt(status, "state").empty())
    return Unreachable(member, "wrong_node", "something answers that is not a pgdiode node");
  if (!member.historian.empty() && (historian != member.historian || role != member.role))
    return Unreachable(member, "wrong_node",
                       fmt::format("a {} of historian \"{}\" answers there", role, historian));
  status["address"] = member.address.Text();
  return status;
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
