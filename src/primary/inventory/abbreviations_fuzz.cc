#include "base/result.h"
#include "primary/inventory/abbreviations.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace pgdiode;
  const std::string text(AsText({data, size}));
  const Abbreviations set = ParseAbbreviations(text, {});
  CHECK(ParseAbbreviations(EncodeAbbreviations(set, {}), {}) == set);
  int files = 0;
  ParseAbbreviationFile(kDefaultSet, [&](const std::string&) { return ++files < 10 ? text : ""; });
  return 0;
}
