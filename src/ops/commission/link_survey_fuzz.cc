#include "ops/commission/link_survey.h"

using namespace pgdiode;

// A fuzzer cannot forge checksums, so the input is also read as the fields of sound probes.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  LinkSurvey survey;
  Instant now;
  survey.Take({data, size}, now, 0);
  Bytes datagram(64);
  for (ByteReader in({data, size}); !in.rest().empty(); now += in.U8() * 1ms) {
    Probe{in.U8() / 250U, in.Number(in.U8() % 9), in.U8(), in.U8() % 70U, in.U16() * 1ms, 66s}.Stamp(
        datagram);
    survey.Take(datagram, now, in.U8() / 200);
  }
  if (const auto found = survey.Finish(false)) CHECK(found->Budget().bytes_per_second > 0);
  return 0;
}
