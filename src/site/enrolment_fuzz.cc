#include "site/enrolment.h"
#include "site/substation.h"
#include "tests/fixtures/keys_fixture.h"
#include "tests/fixtures/site_sample.h"

using namespace pgdiode;

// The input is the database's name in an enrolment, and whatever lines follow. It must reach the site file as
// nothing but that name.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  static const Site site;
  const SiteOptions options{site.Write("site.toml", SiteWithNoHistorian(site.path())), site.path() / "state",
                            "a"};
  const Path carried = site.Write(
      "carried", fmt::format("{}\n# {}{}", site.Read("h1.enrolment"), kDatabasePrefix, AsText({data, size})));
  const bool added = AddHistorian(carried, options).has_value();
  const SitePlan plan = SitePlan::Load(options.file).value();
  CHECK(plan.machines.size() == 1 && plan.historians.size() == (added ? 1 : 0));
  CHECK(plan.Services().size() == plan.historians.size());
  return 0;
}
