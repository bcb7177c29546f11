#include "hub/fdw/fanout.h"

#include "hub/fdw/attempt.h"
#include "hub/fdw/history.h"
#include "hub/fdw/routes.h"
#include "hub/fdw/settings.h"

extern "C" {
#include <common/pg_prng.h>
#include <storage/pmsignal.h>
#include <utils/wait_event.h>
}

namespace pgdiode::hub {
namespace {

constexpr int kAttemptsPerMirror = 4;
// A plant may drop many of a family's members, one after another.
constexpr int kAttemptsAfterLostMember = 40;
// A live mirror is at most 2.2 s old, so a sibling that is behind gets this long to catch up.
constexpr int kCatchUpMs = 2500;
constexpr int kFirstPauseMs = 10;
constexpr int kLongestPauseMs = 200;
// A signal ends poll() at once, unless it comes just before the call.
constexpr int kPollMs = 10;

// Gets one historian's answer, by as many attempts as it takes.
class Inquiry {
 public:
  void Start(const Question& question, bool allow_stale, RowStore& store) {
    question_ = &question;
    allow_stale_ = allow_stale;
    store_ = &store;
    const Historian& historian = *question.historian;
    if (!historian.is_listed) {
      return End({.historian = &historian,
                  .outcome = Outcome::kInterrupted,
                  .reason = "it has been taken off the hub during this statement"});
    }
    if (historian.login.role == nullptr) {
      return End({.historian = &historian,
                  .outcome = Outcome::kRefused,
                  .reason = psprintf("\"%s\" is mapped to no role of that plant",
                                     GetUserNameFromId(GetSessionUserId(), false))});
    }
    if (question.is_readers && !HasRoute(historian.name)) {
      return End({.historian = &historian,
                  .outcome = Outcome::kRefused,
                  .reason = R"(only a person whose mapping has "direct = true" may call pgdiode.each())"});
    }
    if (const Answer* earlier = question.EarlierAnswer()) return Continue(*earlier);
    const List* const mirrors = settings.use_audit_mirrors ? historian.audit_mirrors : historian.mirrors;
    if (mirrors == NIL)
      return End({.historian = &historian,
                  .reason = settings.use_audit_mirrors ? "it has no audit mirror" : "it has no live mirror"});

    if (question.only_mirror != nullptr) {
      if (IsUnhealthy(*question.only_mirror)) return End({.historian = &historian, .reason = "it is down"});
      candidates_ = NewArray<Candidate>(1);
      candidates_[0] = {.mirror = question.only_mirror};
      return Proceed();
    }

    // Sessions spread over the mirrors, and each stays with the one that answered it last.
    candidates_ = NewArray<Candidate>(list_length(mirrors));
    size_t place = pg_prng_uint32(&pg_global_prng_state);
    for (const MirrorAddress* mirror : Each<MirrorAddress>(mirrors)) {
      candidates_[place++ % candidates_.size()] = {
          .mirror = mirror,
          .unhealthy = IsUnhealthy(*mirror),
          .answered_last = strcmp(mirror->label, historian.seen.mirror.data()) == 0};
    }
    Proceed();
  }

  void Want(Sockets sockets) const { attempt_.Want(sockets); }

  void Advance(Sockets sockets, int64 polled_at_ms) {
    if (attempt_.running()) attempt_.Advance(sockets, polled_at_ms);
    Proceed();
  }

  void Abandon() { attempt_.Abandon(); }

  // Null until the inquiry has ended.
  Answer* answer() const { return answer_; }
  // Whether to abandon it would end a transaction that the statement needs after another historian's error.
  bool MustFinish() const { return question_->outlasts_error && question_->EarlierAnswer() != nullptr; }

 private:
  struct Candidate {
    // The lowest is asked first.
    int Rank() const {
      return 2 * (attempts + (unhealthy ? kAttemptsPerMirror : 0) + (LacksDays(mirror->label) ? 1 : 0)) +
             (answered_last ? 0 : 1);
    }

    const MirrorAddress* mirror = nullptr;
    bool unhealthy = false;
    bool answered_last = false;
    int attempts = 0;
    bool worth_asking = true;
    Answer failure;
  };

  // A historian that the statement has left out stays out. Otherwise only one mirror has its snapshot, and
  // a sibling must first give the same rows for the earlier scans.
  void Continue(const Answer& earlier) {
    if (!earlier.HasRows()) return End(earlier);
    const Historian& historian = *question_->historian;
    const auto lost = [&](const char* reason) {
      return Answer{.historian = &historian,
                    .outcome = Outcome::kInterrupted,
                    .reason = reason,
                    .mirror = earlier.mirror};
    };
    for (const List* mirrors : {historian.mirrors, historian.audit_mirrors}) {
      candidates_ = NewArray<Candidate>(list_length(mirrors));
      size_t place = 0;
      for (const MirrorAddress* mirror : Each<MirrorAddress>(mirrors)) {
        candidates_[place] = {.mirror = mirror, .unhealthy = IsUnhealthy(*mirror)};
        if (strcmp(mirror->label, earlier.mirror) == 0) holder_ = &candidates_[place];
        ++place;
      }
      if (holder_ == nullptr) continue;
      holder_->failure = lost("this statement's transaction there has ended");
      return Proceed();
    }
    End(lost("the hub no longer lists it"));
  }

  void Proceed() {
    while (answer_ == nullptr && !attempt_.running()) {
      if (asked_ != nullptr) {
        NoteEndOfAttempt();
      } else if (MonotonicMs() >= resume_at_ms_) {
        StartAttempt();
      } else {
        return;
      }
    }
  }

  void Ask(const Question& question, const Freshness* stale_from) {
    attempt_.Start(question, *asked_->mirror, stale_from, *store_);
    batch_ = store_->newest_batch();
  }

  void NoteEndOfAttempt() {
    store_->EndBatch(batch_);
    const Answer& answer = attempt_.answer();
    if (question_->EarlierAnswer() != nullptr) return NoteEndOfLaterScan(answer);
    if (answer.HasRows() || answer.outcome >= Outcome::kChanged) return End(answer);
    asked_->failure = answer;
    LeaveAsked(answer);
  }

  void LeaveAsked(const Answer& answer) {
    asked_->worth_asking = MayPass(answer);
    if (answer.outcome == Outcome::kBehind && asked_->attempts > 1) {
      resume_at_ms_ = MonotonicMs() + pause_ms_;
      pause_ms_ = Min(2 * pause_ms_, kLongestPauseMs);
    }
    asked_ = nullptr;
  }

  // If the statement's transaction is lost, its earlier scans are repeated in a new one. See scan_log.h.
  void NoteEndOfLaterScan(const Answer& answer) {
    Reading& reading = *question_->reading;
    const Question* const repeated = reading.scans.Unconfirmed();
    if (repeated == nullptr) holder_->failure = answer;
    const bool has_lost_mirror = answer.outcome == Outcome::kUnreachable ||
                                 (answer.outcome == Outcome::kInterrupted && !answer.IsOverLimit());
    const bool may_ask_again =
        has_lost_mirror || (repeated != nullptr && !answer.HasRows() && asked_ != holder_) || MayPass(answer);
    if (may_ask_again && reading.scans.Rewind()) {
      LeaveAsked(answer);
    } else if (repeated == nullptr) {
      End(answer);
    } else if (answer.HasRows() && reading.scans.Confirm(answer.digest)) {
      if (strcmp(reading.first->mirror, answer.mirror) != 0)
        reading.first->mirror = MemoryContextStrdup(GetMemoryChunkContext(reading.first), answer.mirror);
      reading.first->position = answer.position;
      reading.first->data_from = answer.data_from;
      StartLaterScan();
    } else {
      reading.EndTransaction();
      End(holder_->failure);
    }
  }

  // A new transaction is no older than the one that the statement has accepted, so any state will do.
  void StartLaterScan() {
    const Question* const repeated = question_->reading->scans.Unconfirmed();
    if (repeated != nullptr && repeated->begins_anew) question_->reading->EndTransaction();
    Ask(repeated != nullptr ? *repeated : *question_, &Attempt::kAnyStale);
  }

  // Whether the same mirror should be asked again.
  bool MayPass(const Answer& failure) {
    if (failure.outcome == Outcome::kBehind) {
      if (behind_since_ms_ == 0) behind_since_ms_ = MonotonicMs();
      return MonotonicMs() - behind_since_ms_ < kCatchUpMs;
    }
    return failure.outcome == Outcome::kInterrupted && !failure.IsOverLimit() &&
           asked_->attempts < (failure.lost_member ? kAttemptsAfterLostMember : kAttemptsPerMirror);
  }

  void StartAttempt() {
    Candidate* next = nullptr;
    Candidate* freshest_stale = nullptr;
    const Candidate* most_telling = candidates_.data();
    int worth_asking = 0;
    for (Candidate& each : candidates_) {
      if (each.failure.outcome == Outcome::kNotLive &&
          attempt_.refusers().AreAheadOf(each.failure.state, *each.failure.freshness))
        each.failure = *attempt_.refusal();
      if (each.worth_asking) {
        ++worth_asking;
        if (next == nullptr || each.Rank() < next->Rank()) next = &each;
      } else if (each.failure.outcome == Outcome::kNotLive) {
        if (freshest_stale == nullptr || freshest_stale->failure.freshness->IsBefore(*each.failure.freshness))
          freshest_stale = &each;
      }
      if (each.failure.outcome < most_telling->failure.outcome) most_telling = &each;
    }

    if (holder_ != nullptr) {
      if (next == nullptr) return End(holder_->failure);
      asked_ = holder_->worth_asking ? holder_ : next;
      ++asked_->attempts;
      return StartLaterScan();
    }

    const Freshness* stale_from = Attempt::kOnlyLive;
    if (allow_stale_ && worth_asking == 1)
      stale_from = freshest_stale == nullptr ? &Attempt::kAnyStale : freshest_stale->failure.freshness;
    if (allow_stale_ && worth_asking == 0) {
      next = freshest_stale;
      stale_from = &Attempt::kAnyStale;
    }
    if (next == nullptr) return End(most_telling->failure);
    asked_ = next;
    ++next->attempts;
    Ask(*question_, stale_from);
  }

  void End(const Answer& answer) {
    const Answer* const earlier = question_->EarlierAnswer();
    answer_ = New<Answer>(answer);
    answer_->required = earlier != nullptr && earlier->HasRows();
    if (answer_->required && !answer.HasRows() && answer.outcome != Outcome::kError && settings.allow_partial)
      answer_->reason =
          psprintf("%s. It cannot be left out, since this statement has used its rows", answer.reason);
    if (!answer.HasRows()) answer_->lacks = question_->lacks;
    answer_->attempts = 0;
    for (const Candidate& each : candidates_) answer_->attempts += each.attempts;
  }

  const Question* question_ = nullptr;
  RowStore* store_ = nullptr;
  bool allow_stale_ = false;
  std::span<Candidate> candidates_;
  Candidate* asked_ = nullptr;
  Candidate* holder_ = nullptr;  // For a later scan, the mirror with the statement's transaction.
  Attempt attempt_;
  int batch_ = 0;
  int64 behind_since_ms_ = 0;
  int64 resume_at_ms_ = 0;
  int pause_ms_ = kFirstPauseMs;
  Answer* answer_ = nullptr;
};

bool MustWait(std::span<const Inquiry> inquiries, Tolerance tolerance) {
  bool waiting = false;
  bool failed = false;
  for (const Inquiry& inquiry : inquiries) {
    if (inquiry.answer() == nullptr) {
      if (inquiry.MustFinish()) return true;
      waiting = true;
    } else if (!tolerance.Allows(*inquiry.answer())) {
      failed = true;
    }
  }
  return waiting && !failed;
}

// A WaitEventSet cannot drop a socket, so it would have to be built again whenever a mirror has answered.
void WaitForAnswers(std::span<Inquiry> inquiries, Tolerance tolerance) {
  const auto sockets = NewArray<pollfd>(Sockets::extent * inquiries.size());
  const auto sockets_of = [&](size_t i) { return Sockets(&sockets[Sockets::extent * i], Sockets::extent); };
  while (MustWait(inquiries, tolerance)) {
    for (size_t i = 0; i < inquiries.size(); ++i) inquiries[i].Want(sockets_of(i));
    const int64 polled_at_ms = MonotonicMs();
    pgstat_report_wait_start(PG_WAIT_EXTENSION);
    const int ready = poll(sockets.data(), sockets.size(), kPollMs);
    pgstat_report_wait_end();
    if (ready < 0 && errno != EINTR)
      ereport(ERROR, errcode(ERRCODE_SYSTEM_ERROR), errmsg("poll() failed: %m"));
    CHECK_FOR_INTERRUPTS();
    if (!PostmasterIsAlive())
      ereport(FATAL, errcode(ERRCODE_ADMIN_SHUTDOWN),
              errmsg("terminating connection due to unexpected postmaster exit"));
    if (ready < 0) continue;
    for (size_t i = 0; i < inquiries.size(); ++i) inquiries[i].Advance(sockets_of(i), polled_at_ms);
  }
}

}  // namespace

List* AskAll(std::span<const Question> questions, Tolerance tolerance, RowStore& store) {
  const auto inquiries = NewArray<Inquiry>(questions.size());
  Finally(
      [&] {
        for (size_t i = 0; i < questions.size(); ++i)
          inquiries[i].Start(questions[i], tolerance.stale, store);
        WaitForAnswers(inquiries, tolerance);
      },
      [&] {
        for (Inquiry& inquiry : inquiries) inquiry.Abandon();
      });
  List* answers = NIL;
  for (const Inquiry& inquiry : inquiries) {
    if (inquiry.answer() != nullptr) answers = lappend(answers, inquiry.answer());
  }
  return answers;
}

}  // namespace pgdiode::hub
