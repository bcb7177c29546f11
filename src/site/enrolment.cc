#include "site/enrolment.h"

#include <sstream>

#include "base/text/printable.h"
#include "ops/keys/key_changes.h"
#include "site/acting_as.h"
#include "site/delivery.h"
#include "site/subprocess.h"
#include "site/substation.h"

namespace pgdiode {
namespace {

Result<> EnrolKeys(const Path& enrolment, const KeyFile& offered, const Path& key_dir) {
  // The owner of the keys may be unable to read the medium.
  const Fd copy = TRY(MemoryFile(TRY(RealDisk().ReadFile(enrolment))));
  const ActingAs owner = ActingAs::OwnerOf(key_dir);
  const Result<KeyFile> held = KeyFile::Read(key_dir / offered.For(Holder::kReceiver).UsualName());
  if (held && std::ranges::find_first_of(held->plant, offered.plant, {}, &PlantKey::id, &PlantKey::id) ==
                  held->plant.end()) {
    return Fail(fmt::format("there is a historian \"{}\" already, with other keys", offered.historian),
                "give the new plant another name. If this is the same plant with a new sender, run `pgdiode "
                "enrol` and `pgdiode site apply`");
  }
  TRY(Enrol(PathOf(copy), key_dir));
  return {};
}

// What follows `prefix` in each comment of the enrolment that begins with it.
std::vector<std::string> Comments(const Path& enrolment, const char* prefix) {
  const std::string start = fmt::format("# {}", prefix);
  std::vector<std::string> found;
  std::istringstream lines(RealDisk().ReadFile(enrolment).value_or(""));
  for (std::string line; std::getline(lines, line);) {
    if (line.starts_with(start))
      found.push_back(Printable(line.substr(0, line.find('\r')).substr(start.size())));
  }
  return found;
}

// The number after the highest, since readers of a historian that was removed may still try its ports.
Result<SitePlan> WithHistorian(SitePlan plan, const std::string& name,
                               const std::vector<std::string>& databases) {
  if (std::ranges::count(plan.historians, name, &SiteHistorian::name) > 0) return plan;
  int number = 1;
  for (const SiteHistorian& historian : plan.historians) number = std::max(number, historian.number + 1);
  std::string text = fmt::format("{}\n[historian.{}]\nnumber = {}\n", plan.text, name, number);
  if (!databases.empty()) text += fmt::format("database = {}\n", TomlString(databases.front()));
  Result<SitePlan> grown = SitePlan::Parse(text, plan.path);
  if (!grown) grown.error().message += fmt::format(", once [historian.{}] is added at its end", name);
  return grown;
}

}  // namespace

Result<> AddHistorian(const Path& enrolment, const SiteOptions& options) {
  const KeyFile offered = TRY(KeyFile::Read(enrolment));
  if (offered.holder != Holder::kEnrolment)
    return Fail(enrolment.string() + " is not an enrolment", "give it the file that `pgdiode prepare` wrote");
  TRY(EnrolKeys(enrolment, offered, TRY(SitePlan::Load(options.file)).key_dir));
  fmt::print("Historian \"{}\" has the fingerprint {}. Check that the plant side printed the same.\n",
             offered.historian, offered.plant.back().Fingerprint());
  for (const std::string& need : Comments(enrolment, kNeedsPrefix)) fmt::print("{}{}\n", kNeedsPrefix, need);

  const Fd lock = TRY(LockSiteFile(options.file));
  const SitePlan plan = TRY(WithHistorian(TRY(SitePlan::Load(options.file)), offered.historian,
                                          Comments(enrolment, kDatabasePrefix)));
  TRY(ApplySite(plan, options));
  fmt::print("{}",
             std::ranges::find(plan.historians, offered.historian, &SiteHistorian::name)->ReaderAddresses());
  if (offered.plant.size() > 1)
    fmt::print(
        "Once every node's status lists the new key, run `pgdiode keys activate` on the plant side.\n");
  if (const Result<> removed = RealDisk().Remove(enrolment); !removed)
    fmt::print("The enrolment is secret, so destroy it yourself: {}.\n", removed.error().message);
  return {};
}

}  // namespace pgdiode
