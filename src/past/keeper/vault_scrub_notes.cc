#include "past/keeper/vault_scrub_notes.h"

#include "base/text/json.h"

namespace pgdiode {

constexpr const char* kFileName = "vault.scrub";

std::optional<VaultScrubNotes> VaultScrubNotes::Load(const Path& data_dir) {
  try {
    const Json json = Json::parse(RealDisk().ReadFile(data_dir / kFileName).value_or(""));
    const int64_t since_ms = json.at("rested_since_ms");
    // The clock has been set back, so the time says nothing.
    if (since_ms < 0 || since_ms > WallNow().time_since_epoch() / 1ms) return std::nullopt;
    return VaultScrubNotes{WallTime(since_ms * 1ms), json.at("passed"),
                           json.at("place").get<vault::ScrubPlace>(), json.at("damage")};
  } catch (const Json::exception&) {
    return std::nullopt;
  }
}

Result<> VaultScrubNotes::Save(const Path& data_dir) const {
  return RealDisk().ReplaceFile(data_dir / kFileName,
                                Dump({{"rested_since_ms", rested_since.time_since_epoch() / 1ms},
                                      {"passed", passed},
                                      {"place", place},
                                      {"damage", damage}}));
}

}  // namespace pgdiode
