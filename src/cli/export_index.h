#pragma once

#include "link/channel/messages.h"
#include "link/spool/export_file.h"

namespace pgdiode {

// Finds an export's frames by run and position, whatever their order in the file.
class ExportIndex {
 public:
  explicit ExportIndex(ExportReader& reader) : reader_(reader) {}

  // The frame lies in the file from `offset` to `end_offset`. Call in the order of the file.
  void Add(const FrameHeader& header, uint64_t offset, uint64_t end_offset);

  const ImportRequest& offer() const { return offer_; }
  // Moves the reader. Gives no frames if the export lacks that position.
  Result<std::vector<Frame>> Read(const FetchRequest& request);

 private:
  // Frames of one run that follow one another in the log and in the file, and that fit in one reply.
  struct Batch {
    RunId run = 0;
    Lsn start = 0;
    Lsn end = 0;
    uint64_t offset = 0;
    uint64_t end_offset = 0;
  };

  ExportReader& reader_;
  ImportRequest offer_;
  std::vector<Batch> batches_;
};

}  // namespace pgdiode
