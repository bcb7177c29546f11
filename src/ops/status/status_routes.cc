#include "ops/status/status_routes.h"

#include "ops/status/fields.h"
#include "ops/status/freshest.h"
#include "ops/status/metrics.h"

namespace pgdiode {
namespace {

HttpResponse Verdict(bool fit, const Json& status) {
  const std::string reason = TextAt(status, "reason");
  return {.status = fit ? 200 : 503,
          .body = TextAt(status, "state") + (reason.empty() ? "" : ": ") + reason + "\n"};
}

constexpr std::string_view kFreshest = "/health/freshest";

// The body's first word is for the balancer to pass on.
HttpResponse Freshest(bool ready, const Json& status, std::string_view relayed) {
  const FreshnessMark own = FreshnessMark::Of(status);
  const std::optional<bool> freshest = IsAmongFreshest(own, relayed.substr(relayed.starts_with('/') ? 1 : 0));
  if (!freshest) {
    return {.status = 400,
            .body = "this check needs the other mirrors' answers, as a site's balancer passes them on\n"};
  }
  HttpResponse answer = Verdict(ready && *freshest, status);
  answer.body = fmt::format("{} {}{}", ready ? own.Text() : "closed",
                            ready && !*freshest ? "behind another mirror, and " : "", answer.body);
  return answer;
}

}  // namespace

HttpResponse AnswerFromStatus(std::string_view path, const Json& status) {
  if (path == "/status") return {.type = "application/json", .body = Dump(DeclaredFields(status), 2)};
  if (path == "/metrics") return {.type = "text/plain; version=0.0.4", .body = Metrics(status)};
  const std::string state = TextAt(status, "state");
  const bool ready = TextAt(status, "role") == "mirror"
                         ? IsTrueAt(status, "open")
                         : state != "starting" && TextAt(status, "cause") != "failed";
  if (path == "/health/alive") return Verdict(true, status);
  if (path == "/health/ready") return Verdict(ready, status);
  // By the second path, a balancer learns that it may mark strict sessions.
  if (path == "/health/fresh" || path == "/health/strict") return Verdict(ready && state == "live", status);
  if (path.starts_with(kFreshest)) return Freshest(ready, status, path.substr(kFreshest.size()));
  return {.status = 404,
          .body =
              "there are /status, /metrics, /health/alive, /health/ready, /health/fresh, /health/strict and "
              "/health/freshest\n"};
}

}  // namespace pgdiode
