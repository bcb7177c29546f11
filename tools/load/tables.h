// All the SQL of the load. NAME holds the readings, NAME_waveforms any captures, and NAME_commits has one row
// for each transaction.
#pragma once

#include "primary/connection.h"
#include "tools/load/ledger.h"

namespace pgdiode::load {

// The rows of one transaction.
struct Batch {
  Bytes copy_data;
  bool waveforms = false;
};

class Tables {
 public:
  // Makes the tables if they are missing. `name` must be a plain lower-case identifier. Unless
  // `retain_seconds` is 0, readings are partitioned by time and kept for between once and twice that long.
  static Result<Tables> Prepare(Connection& primary, const std::string& name, int retain_seconds,
                                bool waveforms);

  // Adds the coming partitions and drops the old ones.
  Result<> Rotate(Connection& primary) const;
  Result<int64_t> SizeBytes(Connection& primary) const;

  // One transaction. It may be repeated after any failure: it takes effect once.
  Result<> Commit(Connection& primary, size_t writer, int64_t number, const Batch& batch) const;

  // Readies a session for Tails().
  Result<> PrepareTails(Connection& mirror) const;
  static Result<std::vector<Ledger::Tail>> Tails(Connection& mirror, const std::vector<int64_t>& shown);

 private:
  std::string name_;
  std::string waveforms_;  // Empty if there are none.
  int retain_seconds_ = 0;
  int64_t first_writer_ = 0;  // Earlier loads on the same tables keep their own numbers.
};

}  // namespace pgdiode::load
