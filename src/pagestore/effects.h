// What replaying a WAL record does to a standby's files.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <tuple>
#include <variant>

#include "base/bytes.h"
#include "base/result.h"
#include "pgformat/lsn.h"
#include "pgformat/versions.h"

namespace pgdiode {

struct Expectation;

// Where a Manifest last found a file, so that the next record need not look its path up.
struct FileMemo {
  Expectation* file = nullptr;
  uint64_t epoch = 0;
};

// Paths are within the data directory. Views last only for the call that gives them.
namespace effect {

struct Page {
  enum How {
    kWritten,      // It gets the record's LSN.
    kMadeVisible,  // Only its header changes, and the WAL may hold nothing else of it.
    kZeroed,
    kUnforeseen,  // Its LSN cannot be told from the record.
  };
  std::string_view path;
  uint32_t index = 0;  // In that file.
  How how = kWritten;
  std::optional<bool> all_visible;  // If the record decides that.
  bool whole = false;               // Replay does not read what the file holds.
  bool backed_up = false;           // By an image that only full_page_writes or a base backup asks for.
  bool clears_bit = false;          // Replay clears its bit in the visibility map.
  FileMemo* memo = nullptr;         // If given, it is the same one whenever the path is.
};
// A page's bit is set in the visibility map, and the page stays as it is. A WalTracer makes this of a Page.
struct MapBit {
  std::string_view path;
  uint32_t index = 0;
};
// A fork is made, empty.
struct Fork {
  std::string path;
};
struct Truncation {
  std::string relation;
  uint32_t blocks = 0;
};
struct Drop {
  std::string relation;
};
// A directory is emptied, and then filled with a copy of `source`, if there is one.
struct Directory {
  std::string path;
  std::string source;
};
// In each of those bytes of a log's segment, the bits of `mask` are set from `value`, or cleared if it is
// empty.
struct Cells {
  std::string_view path;
  uint32_t offset = 0;
  uint32_t size = 0;
  uint8_t mask = 0xFF;
  ByteView value;
  bool early = false;  // A later record writes them, and only some minor releases do so for this one too.
};
// A log's segments from `from` up to `to` are removed. Their numbers wrap around.
struct Expiry {
  std::string_view directory;
  uint32_t from = 0;
  uint32_t to = 0;
};
struct Whole {
  std::string path;
  ByteView content;
};
// A transaction is prepared, and later committed or rolled back.
struct Prepared {
  ByteView state;
};
struct Finished {
  uint32_t xid = 0;
};
struct Checkpoint {
  Lsn redo = 0;
  bool full_page_writes = true;  // There.
};
// A server takes the log up anew, with settings that no record gives.
struct Restart {};
struct CommitTimes {
  bool on = false;
};
struct FullPageWrites {
  bool on = true;
};

}  // namespace effect

using Effect = std::variant<effect::Page, effect::MapBit, effect::Fork, effect::Truncation, effect::Drop,
                            effect::Directory, effect::Cells, effect::Expiry, effect::Whole, effect::Prepared,
                            effect::Finished, effect::Checkpoint, effect::Restart, effect::CommitTimes,
                            effect::FullPageWrites>;

// Its effects are for one Manifest only.
class EffectReader {
 public:
  using Sink = std::function<void(const Effect&)>;

  EffectReader(int major_version, uint32_t catalog_version)
      : format_(pg::FormatOf(major_version)), catalog_version_(catalog_version) {}
  EffectReader(const EffectReader&) = delete;
  EffectReader& operator=(const EffectReader&) = delete;

  // Takes a whole record without page headers. Fails if it is malformed.
  Result<> Read(ByteView record, const Sink& sink);

  std::string DatabasePath(uint32_t tablespace, uint32_t database) const;

 private:
  class Record;
  // Tablespace, database, number, fork and segment.
  using FileKey = std::tuple<uint32_t, uint32_t, uint32_t, uint32_t, uint32_t>;
  struct PagedFile {
    FileKey key;
    std::string path;
    FileMemo memo;
  };

  // The names of files that were written lately, which the next record is likely to write too.
  PagedFile& FileOf(const std::array<uint32_t, 3>& relation, uint32_t fork, uint32_t segment);
  PagedFile& LookUp(const std::array<uint32_t, 3>& relation, uint32_t fork, uint32_t segment);
  const std::string& LogPath(std::string_view directory, uint32_t segment);

  const pg::Format& format_;
  uint32_t catalog_version_;
  std::map<FileKey, PagedFile> files_;
  std::array<PagedFile*, 256> by_number_{};  // Of those, the latest for each low byte of the number.
  std::map<std::string_view, std::pair<uint32_t, std::string>> log_paths_;
};

// Whether the record ends a checkpoint on the plant, and so lets the standby move its redo point.
bool IsCheckpoint(ByteView record);

}  // namespace pgdiode
