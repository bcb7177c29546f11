#include "cli/key_report.h"

namespace pgdiode {

void PrintKeys(const KeyFile& keys) {
  fmt::print("Historian \"{}\":\n", keys.historian);
  const std::vector<KeyState> states = keys.States();
  for (size_t i = 0; i < states.size(); ++i) {
    fmt::print("  {}{}\n", states[i].Text(),
               i < keys.plant.size() ? fmt::format(" (fingerprint {})", keys.plant[i].Fingerprint()) : "");
  }
}

void PrintKeyChange(const KeyChange& change, std::string_view next_step) {
  constexpr std::array kUses = {
      "for the sender. It can sign, so it must never leave the plant side",
      "for each receiver",
      "for each mirror",
      "to carry to the corporate side. It is secret, so delete it once it is enrolled",
      "for `pgdiode verify`. It opens exports, so keep it apart from them",
      "for each hub, if you run any"};
  PrintKeys(change.keys);
  for (const auto& [holder, path] : change.written)
    fmt::print("Wrote {}, {}.\n", path.string(), kUses.at(static_cast<size_t>(holder)));
  fmt::print("{}\n", next_step);
}

}  // namespace pgdiode
