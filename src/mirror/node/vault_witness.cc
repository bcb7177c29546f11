#include "mirror/node/vault_witness.h"

#include <fmt/format.h>

namespace pgdiode {

Result<> VaultWitness::Check(const std::vector<vault::Period>& periods, const std::string& recording) {
  const auto has = [&](const std::string& name) {
    return std::ranges::count(periods, name, &vault::Period::name) > 0;
  };
  const std::string known = RealDisk().Exists(path_) ? TRY(RealDisk().ReadFile(path_)) : "";
  // A data_dir from a backup may name a period that has since expired. The vault then has later ones.
  const uint32_t number = std::strtoul(known.c_str(), nullptr, 10);
  const auto next = std::ranges::lower_bound(periods, number, {}, &vault::Period::number);
  const bool expired = next != periods.end() && next->number() > number;
  if (known.empty() || has(known) || expired) {
    reported_.clear();
    return recording != known && has(recording) ? RealDisk().ReplaceFile(path_, recording) : Result<>();
  }
  const std::string text =
      fmt::format("the vault that had period {} has vanished, with all its moments", known);
  if (std::exchange(reported_, known) != known) logbook_.Note("vault", text);
  return Fail(text, fmt::format("mount its disk, or stop the mirror and put a copy in place of the new "
                                "vault. To do without it, remove {}",
                                path_.string()));
}

}  // namespace pgdiode
