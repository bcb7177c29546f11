#include "tools/crowd/checker.h"

#include "link/channel/client.h"
#include "ops/node/config.h"

namespace pgdiode::crowd {

Result<std::vector<CheckedFrame>> CheckHistorian(const Path& receiver_config, const Recording& wal,
                                                 const Schedule& schedule, Instant give_up) {
  const ReceiverConfig config = TRY(LoadReceiverConfig(receiver_config));
  ReceiverClient receiver(config.channel, *config.keys.channel, {});
  std::vector<CheckedFrame> frames;
  RunId run = 0;
  for (Lsn position = schedule.ShippedFrom(wal.layout()); position < schedule.commits.back().end;) {
    if (Now() > give_up) return Fail("WAL from " + FormatLsn(position) + " never came");
    if (run == 0) {
      const Catalog catalog = TRY(receiver.Describe({}));
      if (!catalog.runs.empty()) run = catalog.runs.front().run;
      Sleep(200ms, {});
      continue;
    }
    for (const Frame& frame : TRY(receiver.Fetch({run, position, UINT64_MAX, 1s}))) {
      const FrameHeader& header = frame.header();
      // The receiver has verified the signature, and equal bytes prove more.
      const ByteView recorded = TRY(wal.Between(header.start, header.end));
      if (header.start != position || AsText(TRY(frame.Open()).content) != AsText(recorded))
        return Fail("the frame at " + FormatLsn(header.start) + " is wrong");
      position = header.end;
      const Instant now = Now();
      frames.push_back({position, now - (WallNow() - header.time), now, frame.bytes().size()});
    }
  }
  return frames;
}

}  // namespace pgdiode::crowd
