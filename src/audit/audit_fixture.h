// Runs with true digests, for tests and fuzz targets.
#pragma once

#include "audit/verify.h"
#include "fakes/memory_disk.h"
#include "spool/export_file.h"
#include "wire/wire_fixture.h"

namespace pgdiode {

constexpr uint32_t kWalSegment = 8192;

// `wal` begins at position 0. Frames hold up to `step` bytes of it.
inline std::vector<Frame> CutRun(RunId run, ByteView wal, Lsn from, Lsn to, size_t step,
                                 const Signer& signer = PlantSigner(), const FrameNotes& notes = {}) {
  LogHasher hasher({.segment_bytes = kWalSegment}, 0, {});
  hasher.Add(wal.first(from));
  TestRun writer{.run = run, .position = from, .signer = signer};
  std::vector<Frame> frames;
  for (Lsn at = from; at < to; at = hasher.position()) {
    const ByteView content =
        wal.subspan(at, std::min<size_t>({step, to - at, kWalSegment - at % kWalSegment}));
    hasher.Add(content);
    if (writer.symbol > 12) std::tie(writer.segment, writer.symbol) = std::pair(writer.segment + 1, 0);
    frames.push_back(writer.Next(content, notes, {1, hasher.position(), hasher.digest()}));
  }
  return frames;
}

inline Secret TestExportKey() { return Secret(Bytes(Secret::kSize, 9)); }

inline Bytes ExportOf(const std::vector<Frame>& frames, const std::string& historian = "h1") {
  ExportWriter writer(historian, TestExportKey(), TestExportKey());
  Bytes file = writer.heading();
  for (const Frame& frame : frames) ByteWriter(file).Raw(writer.Add(frame));
  ByteWriter(file).Raw(writer.End());
  return file;
}

inline Result<Findings> VerifyNow(Disk& disk, const std::vector<Path>& paths,
                                  const Verifier& verifier = PlantVerifier()) {
  return Verify(disk, paths, verifier, TestExportKey(), 3, [](uint64_t, uint64_t) {});
}

}  // namespace pgdiode
