// How a site's service tells the next release of itself about its children. That is a JSON object, by the
// child's name, in a file whose descriptor is in kVariable. Later releases must go on reading it.
#include <fcntl.h>

#include <charconv>

#include "base/text/json.h"
#include "site/children.h"
#include "site/subprocess.h"

namespace pgdiode {
namespace {

constexpr const char* kVariable = "PGDIODE_CHILDREN_FD";

}  // namespace

// NOLINTBEGIN(concurrency-mt-unsafe): no other thread uses the environment
Result<> Children::HandOver(std::vector<std::string> arguments) const {
  Json running = Json::object();
  for (const auto& [name, child] : children_) {
    if (child.pid == 0) continue;
    // One that is stopping has no command.
    const SiteProgram program = child.wanted && !child.kill_at ? *child.wanted : SiteProgram();
    running[name] = {{"pid", child.pid},
                     {"command", program.command},
                     {"fixed", program.fixed},
                     {"data_dirs", child.data_dirs}};
  }
  const Fd file = TRY(MemoryFile(Dump(running)));
  arguments.insert(arguments.begin(), pgdiode_);
  std::vector<char*> pointers(arguments.size() + 1);
  std::ranges::transform(arguments, pointers.begin(), [](std::string& word) { return word.data(); });
  if (fcntl(file.get(), F_SETFD, 0) == 0 && setenv(kVariable, std::to_string(file.get()).c_str(), 1) == 0)
    execv(pgdiode_.c_str(), pointers.data());
  return FailErrno("cannot run " + pgdiode_.string());
}

Result<> Children::Inherit(Instant now) {
  const char* variable = getenv(kVariable);
  if (variable == nullptr) return {};
  int descriptor = -1;
  std::from_chars(variable, variable + strlen(variable), descriptor);
  unsetenv(kVariable);
  const Fd file(descriptor);
  const std::string text = TRY(RealDisk().ReadFile(PathOf(file)));
  try {
    const Json running = Json::parse(text);
    for (const auto& entry : running.items()) {
      const auto command = entry.value().at("command").get<std::vector<std::string>>();
      Child& child = children_[entry.key()];
      child.pid = entry.value().at("pid");
      child.data_dirs = entry.value().value("data_dirs", std::set<Path>());
      child.wanted = SiteProgram{.command = command, .fixed = entry.value().at("fixed")};
      if (command.size() < 2 || (command[0] == SiteProgram::kPgdiode && command[1] != "mirror"))
        Stop(child, now);
    }
  } catch (const Json::exception& error) {
    return Fail(fmt::format("cannot take over the running programs: {}", error.what()));
  }
  return {};
}
// NOLINTEND(concurrency-mt-unsafe)

}  // namespace pgdiode
