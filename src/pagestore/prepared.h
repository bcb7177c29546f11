#pragma once

#include <deque>
#include <map>

#include "pagestore/control_file.h"

namespace pgdiode {

inline constexpr std::string_view kPreparedDirectory = "pg_twophase";

// The plant's prepared transactions, as far as a start of the standby needs them. One that is missing from
// pg_twophase is taken for aborted, so that directory is made afresh from this. It does no I/O.
class PreparedTransactions {
 public:
  // `state` is the record's main data. Each Lsn is a record's end, or 0 for one before the base copy.
  void Prepare(ByteView state, Lsn end);
  void Finish(uint32_t xid, Lsn end);
  void NoteCheckpoint(Lsn end) { last_checkpoint_ = end; }
  // No start will begin before `redo`.
  void Settle(Lsn redo);
  // No start from a stand-in will begin before `position`.
  void ForgetUpTo(Lsn position);
  // From a file of pg_twophase. False if it fails its checksum.
  bool Learn(ByteView file);

  // The name and content of each file that pg_twophase must hold for a start.
  std::map<std::string, Bytes> Files(const ControlFile& control, int major_version) const;

  bool empty() const { return all_.empty(); }
  void Encode(ByteWriter& out) const;
  void Parse(ByteReader& in);

 private:
  static constexpr Lsn kUnfinished = UINT64_MAX;
  struct Transaction {
    Lsn prepared = 0;
    Lsn finished = kUnfinished;
    Bytes state;
  };

  std::map<uint32_t, Transaction> all_;
  Lsn last_checkpoint_ = 0;
  std::deque<std::pair<Lsn, uint32_t>> short_lived_;  // Their ends and XIDs. Only a stand-in can need them.
};

// For a stopped standby. Leaves only `files` in pg_twophase.
Result<> WritePreparedFiles(Disk& disk, const Path& pgdata, const std::map<std::string, Bytes>& files);

}  // namespace pgdiode
