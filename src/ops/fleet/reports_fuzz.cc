#include "ops/fleet/monitor.h"
#include "ops/fleet/table.h"

using namespace pgdiode;

// Whatever a node answers, every view of it can be made, and a terminal gets no escapes.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const Fleet fleet{.members = {{"h1", "mirror", {"m1", 1}}}};
  const std::string members(AsText({data, size}));
  const Json report =
      ReportOf(fleet.members[0], R"({"role":"mirror","historian":"h1","state":"live",)" + members + "}");
  Monitor monitor(fleet);
  monitor.Note(0, report, Instant(1h));
  monitor.Tick(Instant(1h));
  CHECK(Json::accept(monitor.Answer("/view/2m/0", Instant(1h)).body));
  const std::string text =
      FleetTable(Json::parse(monitor.Answer("/status", Instant(1h)).body)) + NodeTable(report);
  CHECK(text.find_first_of("\x1b\r\b") == std::string::npos);
  return 0;
}
