// The headers of WAL pages and records, on a 64-bit server with this machine's byte order. PostgreSQL defines
// them in access/xlog_internal.h, access/xlogrecord.h and catalog/pg_control.h. They are the same from
// version 14 to 18.
#pragma once

#include <cstddef>

#include "base/bytes.h"
#include "postgres/wal/lsn.h"

namespace pgdiode {

struct PageHeader {
  // Flags.
  static constexpr uint16_t kContinuesRecord = 0x1;
  static constexpr uint16_t kLong = 0x2;
  static constexpr uint16_t kAbandonsRecord = 0x8;

  uint16_t magic;
  uint16_t flags;
  Timeline timeline;
  Lsn address;
  uint32_t remaining_length;  // Of a record that began on an earlier page.
  uint32_t padding;
  WalLayout layout;  // Only in a long header, which the first page of a segment has.
};

struct RecordHeader {
  // Resource managers.
  static constexpr uint8_t kXlog = 0;
  static constexpr uint8_t kTransaction = 1;
  static constexpr uint8_t kDatabase = 4;
  // In `info`.
  static constexpr uint8_t kKindMask = 0xF0;
  static constexpr uint8_t kShutdown = 0x00;  // A checkpoint.
  static constexpr uint8_t kSwitch = 0x40;
  // In a transaction record's, from access/xact.h.
  static constexpr uint8_t kOperationMask = 0x70;
  static constexpr uint8_t kCommit = 0x00;
  static constexpr uint8_t kAbort = 0x20;
  static constexpr uint8_t kCommitPrepared = 0x30;
  static constexpr uint8_t kAbortPrepared = 0x40;

  uint32_t total_length;
  uint32_t xid;
  Lsn previous;
  uint8_t info;
  uint8_t rmid;
  uint16_t padding;
  uint32_t crc;

  bool SwitchesSegment() const { return rmid == kXlog && (info & kKindMask) == kSwitch; }
  bool ShutsDown() const { return rmid == kXlog && (info & kKindMask) == kShutdown; }
  // Of a prepared transaction or not.
  bool Commits() const { return Does(kCommit) || Does(kCommitPrepared); }
  bool EndsTransaction() const { return Commits() || Does(kAbort) || Does(kAbortPrepared); }
  bool Does(uint8_t operation) const { return rmid == kTransaction && (info & kOperationMask) == operation; }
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
// which on 14 is the only kind, and ALTER DATABASE SET TABLESPACE. See commands/dbcommands_xlog.h.
inline bool CopiesFiles(uint8_t rmid, uint8_t info) {
  return rmid == RecordHeader::kDatabase && (info & RecordHeader::kKindMask) == 0;
}

// What a whole record's `crc` should be.
inline uint32_t RecordCrc(ByteView record) {
  return Crc32c(record.first(offsetof(RecordHeader, crc)), Crc32c(record.subspan(kRecordHeaderBytes)));
}

}  // namespace pgdiode
