#include "tests/fixtures/node_fixture.h"

using namespace pgdiode;

// The input is a file, and also edits to each sample. A sender must be able to plan for whatever loads.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  static const Site site;
  const ByteView input(data, size);
  std::ignore = ConfiguredRole(site.Write("any.toml", AsText(input)));
  std::ignore = LoadReceiverConfig(site.Write("any.toml", Spliced(std::string(kReceiverSample), input)));
  std::ignore = LoadMirrorConfig(site.Write("any.toml", Spliced(std::string(kMirrorSample), input)));
  const std::string sample = Replaced(kSenderSample, "[spool]",
                                      "loss_percent = 2\nburst_ms = 300\nmax_payload_bytes = 1472\n[spool]");
  if (const auto config = LoadSenderConfig(site.Write("any.toml", Spliced(sample, input)))) {
    const Planner planner(config->settings.budget, config->settings.quota);
    CHECK(planner.limits().symbol_size >= kMinSymbolSize && planner.limits().target_symbols > 0);
  }
  return 0;
}
