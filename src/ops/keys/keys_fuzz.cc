#include "tests/fixtures/keys_fixture.h"

using namespace pgdiode;

// An edited key file gives the keys that were generated, or none.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  static const Site site;
  static const Keys original = LoadKeys(site.path() / "h1.receiver.key").value();
  const auto keys = LoadKeys(site.Write("any.key", Spliced(site.Read("h1.receiver.key"), {data, size})));
  CHECK(!keys || (keys->verifier.historian() == "h1" && keys->states == original.states &&
                  keys->link->tags() == original.link->tags()));
  return 0;
}
