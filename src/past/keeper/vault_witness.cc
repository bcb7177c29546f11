#include "past/keeper/vault_witness.h"

#include <fmt/format.h>

namespace pgdiode {

// Begins the note if the lost vault's periods are unknown. The first period of its replacement follows.
constexpr std::string_view kReplaced = "replaced by ";

VaultWitness::VaultWitness(const Path& data_dir, Logbook& logbook)
    : path_(data_dir / "vault.period"), logbook_(logbook) {
  const auto names = RealDisk().List(data_dir);
  if (names && std::ranges::none_of(*names, [](const std::string& name) { return name.starts_with("db-"); }))
    found_empty_at_ = WallNow();
}

Result<> VaultWitness::HearReceivers(const Outlook& outlook, const std::vector<vault::Period>& periods) {
  const bool ran_before = std::ranges::any_of(outlook.testimonies, [&](const auto& said) {
    return said.second && found_empty_at_ && said.second->shown.lsn != 0 &&
           said.second->shown.at < *found_empty_at_;
  });
  found_empty_at_.reset();
  if (!ran_before || !periods.empty() || RealDisk().Exists(path_)) return {};
  return RealDisk().ReplaceFile(path_, kReplaced);
}

Result<> VaultWitness::Check(const std::vector<vault::Period>& periods, const std::string& recording) {
  const auto has = [&](const std::string& name) {
    return std::ranges::count(periods, name, &vault::Period::name) > 0;
  };
  const std::string known = RealDisk().Exists(path_) ? TRY(RealDisk().ReadFile(path_)) : "";
  // A data_dir from a backup may name a period that has since expired. The vault then has later ones.
  const uint32_t number = std::strtoul(known.c_str(), nullptr, 10);
  const auto next = std::ranges::lower_bound(periods, number, {}, &vault::Period::number);
  const bool expired = next != periods.end() && next->number() > number;
  const bool replaced = known.starts_with(kReplaced);
  if (known == kReplaced && has(recording)) TRY(RealDisk().ReplaceFile(path_, known + recording));
  const bool lost = replaced ? known == kReplaced || has(known.substr(kReplaced.size()))
                             : !known.empty() && !has(known) && !expired;
  if (!lost) {
    reported_.clear();
    return recording != known && has(recording) ? RealDisk().ReplaceFile(path_, recording) : Result<>();
  }
  const std::string text =
      replaced
          ? "this mirror has lost its data_dir, and any vault that it kept has vanished, with all its moments"
          : fmt::format("the vault that had period {} has vanished, with all its moments", known);
  if (std::exchange(reported_, text) != text) logbook_.Note("vault", text);
  return Fail(text, fmt::format("mount its disk, or stop the mirror and put a copy in place of the new "
                                "vault. To do without it, remove {}",
                                path_.string()));
}

}  // namespace pgdiode
