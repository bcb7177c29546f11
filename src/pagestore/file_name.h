// Which of a standby's files hold data, by their paths within its directory.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace pgdiode {

inline constexpr std::string_view kCommitLog = "pg_xact", kCommitTimes = "pg_commit_ts";
inline constexpr std::string_view kSubtransactions = "pg_subtrans";
inline constexpr std::string_view kMultiOffsets = "pg_multixact/offsets",
                                  kMultiMembers = "pg_multixact/members";

struct FileName {
  enum Kind {
    kOther,  // The server makes it afresh or checks it itself, or it is not the server's.
    kPages,  // A relation's main fork, or its init fork.
    kVisibilityMap,
    kFreeSpaceMap,
    kLog,      // A segment in one of the directories above, but for the next.
    kParents,  // A segment of pg_subtrans, which each start makes afresh.
    kWhole,    // Small, and only ever written whole.
  };

  // The views point into `path`.
  static FileName Of(std::string_view path);

  Kind kind = kOther;
  std::string_view directory;
  std::string_view relation;  // The path of its main fork's first segment.
  std::string_view fork;      // The path of this fork's first segment.
  uint32_t segment = 0;
  bool long_name = false;  // Of an SLRU segment, as in pg_multixact/members from PostgreSQL 19 on.

  bool has_pages() const { return kind == kPages || kind == kVisibilityMap || kind == kFreeSpaceMap; }
};

// The OID of the file's database, in any tablespace, or "global".
std::string_view DatabaseOf(std::string_view path);
std::string SegmentOfFork(std::string_view fork, uint32_t segment);
std::string SegmentOfLog(std::string_view directory, uint32_t segment, bool long_name = false);

}  // namespace pgdiode
