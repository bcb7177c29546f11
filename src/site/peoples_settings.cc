#include "site/peoples_settings.h"

#include <spdlog/spdlog.h>

#include <boost/algorithm/string.hpp>

#include "base/text/quote.h"
#include "hub/fdw/settings.h"
#include "hub/node/hub_server.h"

namespace pgdiode {
namespace {

// `described` is what `postgres --describe-config` prints, in lower case. It lacks the developers' options.
Result<> CheckSetting(const Path& postgres, const std::string& described, const std::string& name,
                      const std::string& value) {
  if (name.starts_with("plpgsql.")) return {};  // Only a running server has those.
  const bool is_switch = std::ranges::count(hub::kReadersSwitches, name) > 0;
  const auto has_line = [&](const char* context) {
    return boost::contains(described, fmt::format("\n{}\t{}", name, context));
  };
  const bool is_word = !name.empty() && boost::all(name, boost::is_alnum() || boost::is_any_of("_"));
  if (!is_switch && (!is_word || has_line("") != has_line("user\t")))
    return Fail(Quoted(name) + " is not a setting that a reader may SET");
  const std::string tried = is_switch ? "jit" : name;
  const Result<std::string> shown =
      RunProgram({postgres, "-C", tried, "-c", tried + "=" + value, "-c", "config_file=/dev/null", "-c",
                  "log_line_prefix=", "-D", "/"});
  if (shown) return {};
  if (is_switch) return Fail(Quoted(name) + " must be true or false");
  constexpr std::string_view kBeforeReason = "FATAL:  ";
  const std::string& printed = shown.error().message;
  const size_t reason = printed.find(kBeforeReason);
  if (reason == std::string::npos) return Fail(shown.error());
  return Fail(printed.substr(reason + kBeforeReason.size(),
                             printed.find('\n', reason) - reason - kBeforeReason.size()));
}

}  // namespace

Result<> CheckPeoplesSettings(const SitePlan& plan) {
  if (plan.access.settings.empty()) return {};
  const Result<HubPrograms> programs = HubPrograms::Find(plan.hubs_bin_dir);
  if (!programs) {
    spdlog::warn("the settings of people and groups are not checked, since {}", programs.error().message);
    return {};
  }
  const Path postgres = programs->bin_dir / "postgres";
  const std::string described = "\n" + boost::to_lower_copy(TRY(RunProgram({postgres, "--describe-config"})));
  for (const auto& [setting, place] : plan.access.settings) {
    const Result<> checked =
        CheckSetting(postgres, described, boost::to_lower_copy(setting.first), setting.second);
    if (!checked) {
      return Fail(fmt::format("{} are wrong: {}", place, checked.error().message),
                  fmt::format("this machine's PostgreSQL {} has judged them", programs->major));
    }
  }
  return {};
}

}  // namespace pgdiode
