// One attempt to put a question to one mirror. It never waits.
//
// All statements leave together in libpq's pipeline mode, so an answer takes one round trip. It leaves a
// transaction open only if the question keeps its snapshot. A family takes a round trip more, for its
// members.
#pragma once

#include "hub/fdw/digests.h"
#include "hub/fdw/liveness.h"
#include "hub/fdw/mirrors_that_refused.h"
#include "hub/fdw/question.h"
#include "hub/fdw/row_store.h"

namespace pgdiode::hub {

// The connection to a mirror, and the probe of its liveness.
using Sockets = std::span<pollfd, 2>;

class Attempt {
 public:
  static constexpr const Freshness* kOnlyLive = nullptr;
  static constexpr Freshness kAnyStale{};

  // A mirror that is not live is accepted unless it is before `stale_from`.
  void Start(const Question& question, const MirrorAddress& mirror, const Freshness* stale_from,
             RowStore& store);
  void Want(Sockets sockets) const;
  void Advance(Sockets sockets, int64 polled_at_ms);
  // Closes the connection if the attempt is running.
  void Abandon();

  // Of the attempts so far. No later one is accepted from a mirror that is behind them.
  const MirrorsThatRefused& refusers() const { return refusers_; }
  // The first of their answers, or null.
  const Answer* refusal() const { return refusal_; }

  bool running() const { return step_ != Step::kEnded; }
  const Answer& answer() const { return answer_; }

 private:
  // What the attempt waits for, in order.
  enum class Step {
    kLogin,
    kLastRollback,
    kLastSync,
    kPrepare,
    kState,
    kStateSync,
    kLocks,
    kLocksSync,
    kBegin,
    kMembers,
    kSettings,
    kSavepoint,
    kParse,
    kColumns,
    kInOrder,
    kDeclare,
    kRows,
    kLabels,
    kAbsence,
    kSkipped,  // All that was sent after a statement which has failed.
    kRollback,
    kRelease,
    kRedefined,
    kPosition,
    kSync,
    kEnded
  };

  PGconn* connection() const { return connection_->get(); }
  PastRefusals past_refusals() const {
    return {question_->historian->name, question_->historian->login.role};
  }
  void ContinueTransaction(const Answer& earlier);
  bool TryNextKey();
  void ContinueLogin();
  void FailLogin();
  void Send();
  bool Prepare(const char* sql);
  bool SendMembers();
  bool SendScan();
  bool SendRows() const;
  bool SendSettings() const;
  bool SendIfIncluded(Step step, const char* sql) const;
  bool SendEnding();
  void Flush();
  void Receive();
  bool Includes(Step step) const;
  void NextStep();
  void EndStatement();
  void Take(const PGresult* result);
  void TakeState(const PGresult* result);
  void TakeMembers(const PGresult* result);
  void TakeSettings(const PGresult* result);
  void TakeColumns(const PGresult* result);
  void TakeRows(const PGresult* result);
  void TakeLabels(const PGresult* result);
  void TakeError(const PGresult* result);
  void Complete();
  void Fail(Outcome outcome, const char* reason);
  void FailScan(Outcome outcome, const char* reason);
  void KeepRefusal();
  void FailAsChanged(const char* how);
  void FailAsLacking();
  void FailAsLost();

  const Question* question_ = nullptr;
  const MirrorAddress* mirror_ = nullptr;
  RowStore* store_ = nullptr;
  Connection* connection_ = nullptr;  // Null once the attempt has ended.
  bool unread_rollback_ = false;
  int keys_tried_ = 0;
  // Only these three steps have several statements.
  int preparations_left_ = 0;
  int members_statements_left_ = 0;
  int check_statements_left_ = 0;
  // Digests of a mirror with its families' members: this attempt's, and those that met a missing table.
  uint64 members_ = 0;
  RecentDigests failed_members_;
  const char* changes_ = "";  // The mirror's pgdiode.changes, before the question's snapshot.
  const Freshness* stale_from_ = kOnlyLive;
  Freshness reached_;  // Before the question's snapshot.
  MirrorsThatRefused refusers_;
  const Answer* refusal_ = nullptr;
  Step step_ = Step::kEnded;
  int16 events_ = 0;
  int batch_ = 0;
  int64 started_at_ms_ = 0;
  bool replaying_ = false;
  TimestampTz last_commit_ = 0;
  ServedHistory history_;
  TimestampTz server_start_ = 0;
  PGresult* result_ = nullptr;  // Kept here so that Abandon() can free it after an error.
  Liveness liveness_;
  Answer answer_;
  Answer* failure_ = nullptr;  // The answer to give once the scan has been rolled back.
};

}  // namespace pgdiode::hub
