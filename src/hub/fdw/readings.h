// Makes each historian appear at one committed position throughout a statement of the hub's.
//
// A statement is all the queries that run with one of the hub's snapshots. So a STABLE function belongs to
// the statement that calls it, and each query of a VOLATILE function is a statement by itself, as on a plant.
#pragma once

#include "hub/fdw/fanout.h"
#include "hub/fdw/query_tree.h"

extern "C" {
#include <nodes/execnodes.h>
}

namespace pgdiode::hub {

// Watches queries start and end.
void InstallReadings();

// Calls `run`, which runs a utility command. The arguments of a CALL or an EXECUTE count as one statement.
void RunCommand(const Node& command, Callback<> run);

// Whether `node` calls a function that might read a foreign table.
bool MightAskMirrors(Node* node, void* context);

// Whether the query stands for an expression of PL/pgSQL that PostgreSQL would work out without one. It must
// be planned without the variables' values, as that would be, or the planner could skip or hasten a call.
bool WasSimpleExpression(const Query& query);

// Whether a query that has begun and has yet to finish reads a plant's table.
bool AnyOpenQueryScans();

// A number for the client's query that is starting or running, which stays the same from batch to batch.
uint64 NumberOfClientsQuery();

// The query whose whole plan is that scan, if it is running to its end. Otherwise null.
const QueryDesc* QueryThatTakesAllOf(const ScanState& scan);

// What one statement has read of the historians.
class Readings {
 public:
  // Those of the statement that `executor` is part of.
  static Readings& Of(const EState& executor);

  explicit Readings(MemoryContext memory) : memory_(memory), fleet_(Historians()) {}

  // As Historians(), but those that the hub had when the statement began.
  std::span<Historian*> Fleet() const;

  // `tables` has the OIDs of those that it reads.
  void CountScan(const List* tables, const Plan& scan);
  // Whether the query's plan may ask a historian more than once.
  bool MayScanAgain(const PlannedStmt& plan) const;
  // If the scan is the whole statement, and only some rows have been asked for, their number. Otherwise 0.
  uint64 RowsWantedOf(const ScanState& scan) const;
  // Sets each question's `reading`, and what it does in that transaction. `may_repeat` says that the scan may
  // ask again after an error.
  void Attach(std::span<Question> questions, const ScanState& scan, Oid table, bool may_repeat);
  // Notes the answers that a scan goes by. They are as AskAll() returns them.
  void Record(std::span<const Question> questions, const List* answers, Tolerance tolerance);
  // Raises an error if the scans that have not looked for redefinitions may have met one.
  void MakeOwedChecks();
  // Ends the transactions on the mirrors. It neither waits nor raises an error.
  void EndTransactions();
  // Does so too, and frees this object.
  void Destroy();

 private:
  Reading* Find(const Historian* historian) const;
  bool IsLastFetch(const ScanState& scan) const;

  MemoryContext memory_;
  std::span<Historian*> fleet_;
  List* tables_ = NIL;  // The OIDs of those that its scans read.
  List* readings_ = NIL;
  int64 scans_ = 0;
  bool has_rescans_ = false;
  bool any_recorded_ = false;
};

}  // namespace pgdiode::hub
