// The headers of WAL pages and records, on a 64-bit server with this machine's byte order. PostgreSQL defines
// them in access/xlog_internal.h and access/xlogrecord.h, alike in every supported version.
#pragma once

#include <cstddef>

#include "base/bytes.h"
#include "pgformat/format.h"
#include "pgformat/lsn.h"

namespace pgdiode {

struct PageHeader {
  uint16_t magic;
  uint16_t flags;
  Timeline timeline;
  Lsn address;
  uint32_t remaining_length;  // Of a record that began on an earlier page.
  uint32_t padding;
  WalLayout layout;  // Only in a long header, which the first page of a segment has.
};

// The part of a record's `info` that its resource manager defines.
constexpr uint8_t KindOf(uint8_t info) { return info & pg::kXlrRmgrInfoMask; }

struct RecordHeader {
  static constexpr uint8_t kXlog = pg::kRmXlogId;

  uint32_t total_length;
  uint32_t xid;
  Lsn previous;
  uint8_t info;
  uint8_t rmid;
  uint16_t padding;
  uint32_t crc;

  bool SwitchesSegment() const { return IsXlog(pg::kXlogSwitch); }
  bool ShutsDown() const { return IsXlog(pg::kXlogCheckpointShutdown); }
  bool IsCheckpoint() const { return ShutsDown() || IsXlog(pg::kXlogCheckpointOnline); }
  // Of a prepared transaction or not.
  bool Commits() const { return IsXact(pg::kXlogXactCommit) || IsXact(pg::kXlogXactCommitPrepared); }
  bool EndsTransaction() const {
    return Commits() || IsXact(pg::kXlogXactAbort) || IsXact(pg::kXlogXactAbortPrepared);
  }
  bool IsXlog(uint8_t kind) const { return rmid == pg::kRmXlogId && KindOf(info) == kind; }
  bool IsXact(uint8_t operation) const {
    return rmid == pg::kRmXactId && (info & pg::kXlogXactOpmask) == operation;
  }
};

constexpr size_t kShortPageHeaderBytes = offsetof(PageHeader, layout);
constexpr size_t kLongPageHeaderBytes = sizeof(PageHeader);
constexpr size_t kRecordHeaderBytes = sizeof(RecordHeader);
constexpr size_t kRecordAlignment = 8;
static_assert(kShortPageHeaderBytes == 24 && kLongPageHeaderBytes == 40 && kRecordHeaderBytes == 24);

inline size_t PageHeaderBytes(const WalLayout& layout, Lsn page) {
  return layout.SegmentStart(page) == page ? kLongPageHeaderBytes : kShortPageHeaderBytes;
}

// Whether such a record tells replay to copy a database's directory: CREATE DATABASE with STRATEGY file_copy,
// which on 14 is the only kind, and ALTER DATABASE SET TABLESPACE.
inline bool CopiesFiles(uint8_t rmid, uint8_t info) {
  return rmid == pg::kRmDbaseId && KindOf(info) == pg::kXlogDbaseCreateFileCopy;
}

// What a whole record's `crc` should be.
inline uint32_t RecordCrc(ByteView record) {
  return Crc32c(record.first(offsetof(RecordHeader, crc)), Crc32c(record.subspan(kRecordHeaderBytes)));
}

}  // namespace pgdiode
