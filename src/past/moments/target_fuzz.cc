#include "base/bytes.h"
#include "past/moments/target.h"

using namespace pgdiode;

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const auto now = [] { return WallTime(1'800'000'000s); };
  std::ignore = ParseNamedMoment(std::string(AsText({data, std::min<size_t>(size, 64)})), now);
  const auto target = ParseRestoreTarget(AsText({data, size}), now);
  const WallTime* const time = target ? std::get_if<WallTime>(&*target) : nullptr;
  // An offset can lead out of the range of years.
  if (time == nullptr || *time < WallTime(100'000'000s) || *time > WallTime(4'000'000'000s)) return 0;
  CHECK(ParseRestoreTarget(FormatExactTime(*time), now).value() == *target);
  return 0;
}
