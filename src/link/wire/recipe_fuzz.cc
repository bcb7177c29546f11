#include "base/result.h"
#include "link/wire/recipe.h"

using namespace pgdiode;

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const SymbolRange name{{1, 0}, 0, 1000, kMinSymbolSize};
  const auto recipe = Recipe::Parse({data, size}, name);
  if (!recipe) return 0;
  for (const Recipe::Part& part : recipe->parts) CHECK(part.offset + part.range.count <= name.count);
  CHECK(AsText({data, size}).starts_with(AsText(recipe->Encode())));
  return 0;
}
