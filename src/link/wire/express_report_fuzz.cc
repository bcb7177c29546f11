#include "link/wire/express_report.h"
#include "tests/fixtures/wire_fixture.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace pgdiode;
  CHECK(!ExpressReport::Parse({data, size}, PlantVerifier()));

  // The same bytes under a sound signature.
  Bytes message = Copy({data, size});
  PlantSigner().Sign("pgdiode express report", message);
  Bytes bytes;
  ByteWriter(bytes).Sized(message);
  const std::optional<ExpressReport> report = ExpressReport::Parse(bytes, PlantVerifier());
  if (!report || report->entries.empty()) return 0;
  const auto again = ExpressReport::Parse(report->Sign(PlantSigner()), PlantVerifier());
  CHECK(again && again->name == report->name && again->entries == report->entries);
  return 0;
}
