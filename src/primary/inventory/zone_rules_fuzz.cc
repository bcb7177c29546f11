#include "base/result.h"
#include "primary/inventory/zone_rules.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const std::string_view text = pgdiode::AsText({data, size});
  if (const auto rules = pgdiode::ParseZoneFile(text))
    CHECK(!pgdiode::EncodeZone(pgdiode::AsFound(*rules, pgdiode::kGridsForDigests[0])).empty());
  if (const auto rules = pgdiode::ParseZone(text))
    pgdiode::ParseZoneFile(pgdiode::MakeZoneFile(*rules, {pgdiode::Footer(text)}));
  return 0;
}
