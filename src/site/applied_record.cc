#include "site/applied_record.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include "base/text/json.h"
#include "base/text/quote.h"
#include "site/acting_as.h"
#include "site/serial.h"

namespace pgdiode {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(AppliedRecord, history, serial, numbers, addresses,
                                                historians, barred, admissions, revocations)

namespace {

constexpr const char* kFile = "applied/record.json";

std::string DigestOf(const std::string& text) {
  Sha256 hash;
  hash.Add(AsBytes(text));
  const Sha256::Value digest = hash.value();
  return fmt::format("{:02x}", fmt::join(std::span(digest).first(12), ""));
}

std::vector<std::string> AddressesOf(const SiteHistorian& historian) {
  std::vector<std::string> places;
  for (const SiteService& service : historian.services) {
    for (const char* key : {"ordinary_listen", "strict_listen", "audit_listen", "postgres.listen"}) {
      if (service.values.given().contains(key))
        places.push_back(fmt::format("{} on {}", service.Reached(key).Text(), service.machine->name));
    }
  }
  return places;
}

// Whether a machine with the history `theirs` has had the last file of `ours`.
bool HasSeen(const SiteHistory& theirs, const SiteHistory& ours) {
  return (!theirs.empty() && theirs.back() == ours.back()) ||
         std::ranges::count(theirs, ours.back()) >= std::ranges::count(ours, ours.back());
}

int64_t WrittenAtMs(const Path& file) {
  struct stat status {};
  return stat(file.c_str(), &status) == 0 ? status.st_mtim.tv_sec * 1000 + status.st_mtim.tv_nsec / 1'000'000
                                          : 0;
}

// A history of one file, as after an upgrade, does not show where that file belongs. Then its age decides.
bool IsAheadOf(const SendersPast& senders, const AppliedRecord& record) {
  if (HasSeen(senders.history, record.history)) return false;
  return record.history.size() > 1 ||
         (senders.last_good_ms != 0 && senders.last_good_ms < record.last_good_ms);
}

// Whether a machine with the history `theirs` has had the last file of `ours`, and others since.
bool HasGoneOn(const SiteHistory& theirs, const SiteHistory& ours) {
  return HasSeen(theirs, ours) && (theirs.back() != ours.back() || std::ranges::count(theirs, ours.back()) >
                                                                       std::ranges::count(ours, ours.back()));
}

AppliedRecord ReadRecord(const SiteOptions& options) {
  if (const Path path = options.state_dir / kFile; RealDisk().Exists(path)) {
    try {
      return nlohmann::json::parse(RealDisk().ReadFile(path).value_or("")).get<AppliedRecord>();
    } catch (const nlohmann::json::exception&) {
      spdlog::warn("{} cannot be read, so this machine remembers only its last good file", path.string());
    }
  }
  AppliedRecord record;
  if (const Result<SitePlan> plan = LastGoodPlan(options)) record.Note(*plan);
  return record;
}

std::string FullName(const KeyFile& file, const KeyState& key) { return file.historian + " " + key.Name(); }

}  // namespace

AppliedRecord AppliedRecord::Load(const SiteOptions& options) {
  const ActingAs owner = ActingAs::OwnerOf(options.state_dir);
  AppliedRecord record = ReadRecord(options);
  record.last_good_ms = WrittenAtMs(options.state_dir / kLastGood);
  return record;
}

Result<> AppliedRecord::Change(const SiteOptions& options,
                               const std::function<Result<>(AppliedRecord&)>& edit) {
  TRY(MakeStateDir(options));
  const ActingAs owner = ActingAs::OwnerOf(options.state_dir);
  const Path path = options.state_dir / kFile;
  TRY(RealDisk().MakeDirectories(path.parent_path()));
  const Fd lock = TRY(LockDirectoryOf(path));
  AppliedRecord record = Load(options);
  TRY(edit(record));
  return WriteConfigFile(path, nlohmann::json(record).dump());
}

Result<> AppliedRecord::Check(const SitePlan& plan, const std::optional<SendersPast>& senders) const {
  if (history.empty() || history.back() == DigestOf(plan.text)) return {};
  if (senders && IsAheadOf(*senders, *this)) {
    return Fail("this machine has a later site file, which the machine that sends this one has not had",
                "run `pgdiode site apply` where the last change was made, and then make your edit again. To "
                "undo that change, add --force");
  }
  // The sender has checked each change that this machine missed, and one may have been forced.
  if (senders && HasGoneOn(senders->history, history)) return {};
  std::vector<std::string> undone;
  for (const SiteHistorian& historian : plan.historians) {
    const auto takes = [&](const auto& owners, const auto& thing, const char* kind) {
      const auto owner = owners.find(thing);
      if (owner == owners.end() || owner->second == historian.name) return false;
      undone.push_back(fmt::format(R"(give "{}" the {} {}, where readers expect "{}")", historian.name, kind,
                                   thing, owner->second));
      return true;
    };
    if (takes(numbers, historian.number, "number")) continue;
    for (const std::string& address : AddressesOf(historian)) takes(addresses, address, "address");
  }
  for (const std::string& name : historians) {
    if (std::ranges::count(plan.historians, name, &SiteHistorian::name) == 0)
      undone.push_back(fmt::format("drop the historian \"{}\", which has not been retired", name));
  }
  for (const auto& [text, title] : plan.access.admissions) {
    const auto known = admissions.find(DigestOf(text));
    if (known != admissions.end() && !known->second) undone.push_back("bring back " + title);
  }
  for (const std::string& name : barred) {
    if (plan.access.has_directory && !plan.access.may_log_in.contains(name))
      undone.push_back("let the directory admit " + Quoted(name));
  }
  if (const int64_t own = SerialOf(plan.text); std::max<int64_t>(own, 1) < serial) {
    undone.push_back(fmt::format("undo the changes up to serial {}, since it has {}", serial,
                                 own == 0 ? "no serial" : fmt::format("serial {}", own)));
  }
  if (undone.empty()) return {};
  return Fail(
      fmt::format("{} would {}", plan.path.string(), fmt::join(undone, "; ")),
      "if it is an old copy, use the latest. If you mean this, add --force to `pgdiode site apply` or "
      "`pgdiode site reload`");
}

std::string AppliedRecord::Numbered(const std::string& site_file, bool forced) const {
  const int64_t own = SerialOf(site_file);
  // Even an unchanged file gets a serial, so that its next edit outdates the copies that have none.
  for (const std::string& text : {site_file, WithSerial(site_file, serial)}) {
    if (SerialOf(text) != 0 && !history.empty() && history.back() == DigestOf(text)) return text;
  }
  if (std::max<int64_t>(own, 1) < serial && !forced) return site_file;
  // A tool that writes the whole file each time never has the line, so its files all count as the first.
  return WithSerial(site_file, own == 0 ? 1 : std::max(own, serial) + 1);
}

void AppliedRecord::Note(const SitePlan& plan) {
  serial = SerialOf(plan.text);
  if (history.empty() || history.back() != DigestOf(plan.text)) history.push_back(DigestOf(plan.text));
  historians.clear();
  for (const SiteHistorian& historian : plan.historians) {
    if (!historian.retired()) historians.insert(historian.name);
    numbers[historian.number] = historian.name;
    for (const std::string& address : AddressesOf(historian)) addresses[address] = historian.name;
  }
  for (auto& known : admissions) known.second = false;
  for (const auto& admission : plan.access.admissions) admissions[DigestOf(admission.first)] = true;
  barred.clear();
  for (const auto& [name, may_log_in] : plan.access.may_log_in) {
    if (!may_log_in) barred.insert(name);
  }
}

void AppliedRecord::ForgetAdditions(const SitePlan& failed, const SitePlan& last_good) {
  serial = SerialOf(last_good.text);
  for (const auto& admission : failed.access.admissions) {
    if (!last_good.access.admissions.contains(admission.first)) admissions.erase(DigestOf(admission.first));
  }
}

bool AppliedRecord::Knows(const std::string& site_file) const {
  return std::ranges::count(history, DigestOf(site_file)) > 0;
}

Result<> AppliedRecord::CheckRevocations(const KeyFile& offered) const {
  for (const KeyState& key : offered.States()) {
    const auto known = revocations.find(FullName(offered, key));
    if (known == revocations.end() || known->second.empty() || known->second.back() == key.until) continue;
    if (!key.until.empty() && std::ranges::count(known->second, key.until) == 0) continue;
    return Fail(fmt::format("{} is an old copy, from before the last revocation of {}", offered.UsualName(),
                            key.Name()),
                "run `pgdiode site apply` where that key was revoked");
  }
  return {};
}

void AppliedRecord::NoteRevocations(const KeyFile& keys) {
  for (const KeyState& key : keys.States()) {
    if (key.until.empty()) continue;
    std::vector<std::string>& positions = revocations[FullName(keys, key)];
    std::erase(positions, key.until);
    positions.push_back(key.until);
  }
}

}  // namespace pgdiode
