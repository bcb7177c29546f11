#include "site/delivery.h"
#include "site/machine_plan.h"
#include "site/serial.h"
#include "tests/fixtures/node_fixture.h"
#include "tests/fixtures/site_sample.h"

using namespace pgdiode;

// The input is a delivery, a site file, and also edits to the sample. Whatever is written for a service must
// read back as the same values.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const ByteView input(data, size);
  std::ignore = Delivery::Decode(AsText(input));
  for (const std::string& text :
       {std::string(AsText(input)), kSiteSample + std::string(AsText(input)), Spliced(kSiteSample, input)}) {
    CHECK(SerialOf(WithSerial(text, 7)) == 7);
    const Result<SitePlan> plan = SitePlan::Parse(text, "/etc/site.toml");
    if (!plan) continue;
    ProgramsOf(*plan, plan->machines.begin()->first, "/state");
    for (const SiteService* service : plan->Services()) {
      Result<TomlFile> file = TomlFile::Parse(service->values.Toml(), "/state/node.toml");
      if (file) CHECK(ConfigValues::Read(*file, service->kind->settings).given() == service->values.given());
    }
  }
  return 0;
}
