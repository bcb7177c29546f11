// The scans that one statement has made of a historian, with a digest of the rows of each.
//
// Replay on a live mirror can cancel the statement's transaction between two scans. If the earlier scans all
// give the same rows in a new transaction, that one's moment serves the whole statement as well.
#pragma once

#include "hub/fdw/server.h"

namespace pgdiode::hub {

struct Question;

// The sum over a scan's results does not depend on the order of its rows.
uint64 DigestOfRows(const PGresult* rows);

class ScanLog {
 public:
  // Copies the question to the current memory context, or gives up if that has grown too large.
  void Add(const Question& question, uint64 digest);
  // From now on, no new transaction can take over.
  void GiveUp() { complete_ = false; }

  // Begins to repeat the scans, unless some are missing.
  bool Rewind();
  // The question to repeat next, or null if the open transaction has confirmed all.
  const Question* Unconfirmed() const;
  // Whether that question has given the same rows again. If so, it is confirmed.
  bool Confirm(uint64 digest);

 private:
  List* scans_ = NIL;
  int confirmed_ = 0;
  bool complete_ = true;
};

}  // namespace pgdiode::hub
