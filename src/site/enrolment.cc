#include "site/enrolment.h"

#include <sstream>

#include "base/text/printable.h"
#include "ops/keys/key_changes.h"
#include "site/acting_as.h"
#include "site/delivery.h"
#include "site/substation.h"

namespace pgdiode {
namespace {

// Returns the files that it wrote, if they are the historian's first.
Result<std::map<Holder, Path>> StoreKeys(const KeyFile& offered, const Path& key_dir) {
  const ActingAs owner = ActingAs::OwnerOf(key_dir);
  const Result<KeyFile> held = KeyFile::Read(key_dir / offered.For(Holder::kReceiver).UsualName());
  if (held && std::ranges::find_first_of(held->plant, offered.plant, {}, &PlantKey::id, &PlantKey::id) ==
                  held->plant.end()) {
    return Fail(fmt::format("there is a historian \"{}\" already, with other keys", offered.historian),
                "give the new plant another name. If this is the same plant with a new sender, run `pgdiode "
                "enrol` and `pgdiode site apply`");
  }
  KeyChange change = TRY(EnrolKeys(offered, key_dir));
  if (held) change.written.clear();
  return change.written;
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

// The one that it has had, or else the number after the highest that was ever given, since readers of a
// historian that was removed may still try its ports.
int NumberFor(const std::string& name, const SitePlan& plan, AppliedRecord record) {
  record.Note(plan);
  for (const auto& [number, owner] : record.numbers) {
    if (owner == name) return number;
  }
  return record.numbers.empty() ? 1 : record.numbers.rbegin()->first + 1;
}

Result<SitePlan> WithHistorian(const SitePlan& plan, const std::string& name, int number,
                               const std::vector<std::string>& databases) {
  std::string text = fmt::format("{}\n[historian.{}]\nnumber = {}\n", plan.text, name, number);
  if (!databases.empty()) text += fmt::format("database = {}\n", TomlString(databases.front()));
  Result<SitePlan> grown = SitePlan::Parse(text, plan.path);
  if (!grown) grown.error().message += fmt::format(", once [historian.{}] is added at its end", name);
  return grown;
}

Result<> CheckBeforeEnrolling(const KeyFile& offered, const SitePlan& plan, const SiteOptions& options) {
  const auto listed = std::ranges::find(plan.historians, offered.historian, &SiteHistorian::name);
  if (listed == plan.historians.end()) return {};
  if (listed->retired()) {
    return Fail(
        fmt::format("the historian \"{}\" is retired, so nothing would run for it", offered.historian),
        "if this is the same plant, delete its `retired = true` from the site file, and run this "
        "again. Otherwise give it another name. Nothing was changed");
  }
  if (!RealDisk().Exists(plan.key_dir / offered.For(Holder::kReceiver).UsualName())) return {};
  const Fd lock = TRY(LockDirectoryOf(options.file));
  return TrySite(plan, options);  // Running nodes take up a new key at once, and never give it back.
}

// Returns the addresses for its readers.
Result<std::string> ApplyWith(const std::string& name, const Path& enrolment, const SiteOptions& options) {
  const Fd lock = TRY(LockDirectoryOf(options.file));
  SitePlan plan = TRY(SitePlan::Load(options.file));
  const std::string loaded = plan.text;
  if (std::ranges::count(plan.historians, name, &SiteHistorian::name) == 0) {
    const int number = NumberFor(name, plan, AppliedRecord::Load(options));
    Result<SitePlan> grown = WithHistorian(plan, name, number, Comments(enrolment, kDatabasePrefix));
    if (!grown) return Fail(Error{grown.error().message, grown.error().hint, kNothingApplied});
    plan = std::move(*grown);
  }
  TRY(ApplySite(plan, options, loaded));
  return std::ranges::find(plan.historians, name, &SiteHistorian::name)->ReaderAddresses();
}

}  // namespace

Result<> AddHistorian(const Path& enrolment, const SiteOptions& options) {
  const KeyFile offered = TRY(KeyFile::Read(enrolment));
  if (offered.holder != Holder::kEnrolment)
    return Fail(enrolment.string() + " is not an enrolment", "give it the file that `pgdiode prepare` wrote");
  const SitePlan plan = TRY(SitePlan::Load(options.file));
  TRY(CheckBeforeEnrolling(offered, plan, options));
  // The site file's directory is not locked here, since enrolling locks key_dir, which may be the same.
  const std::map<Holder, Path> first_files = TRY(StoreKeys(offered, plan.key_dir));
  fmt::print("{}Check that the plant side printed {}.\n", offered.Fingerprints(),
             offered.plant.size() == 1 ? "the same" : "every one of them");
  for (const std::string& need : Comments(enrolment, kNeedsPrefix)) fmt::print("{}{}\n", kNeedsPrefix, need);
  const Result<std::string> addresses = ApplyWith(offered.historian, enrolment, options);
  if (!addresses && addresses.error().code == kNothingApplied) {
    for (const auto& file : first_files) std::ignore = RealDisk().Remove(file.second);
  }
  fmt::print("{}", TRY(addresses));
  if (offered.plant.size() > 1)
    fmt::print(
        "Once every node's status lists the new key, run `pgdiode keys activate` on the plant side.\n");
  if (const Result<> removed = RealDisk().Remove(enrolment); !removed)
    fmt::print("The enrolment is secret, so destroy it yourself: {}.\n", removed.error().message);
  return {};
}

}  // namespace pgdiode
