#include "hub/fdw/attempt.h"

#include "hub/fdw/assumptions.h"
#include "hub/fdw/fleet_table.h"
#include "hub/fdw/history.h"
#include "hub/fdw/redefinitions.h"
#include "pgext/shared/hub_login.h"

extern "C" {
#include <mb/pg_wchar.h>
#include <port/pg_bswap.h>
}

namespace pgdiode::hub {
namespace {

constexpr int kLoginLimitMs = 10'000;
constexpr int kTurnMs = 10;  // For reading from one mirror, while the others wait.
// A commit takes its time before its place in the WAL, so times can be a little out of order.
constexpr int64 kCommitDisorderUs = 1'000'000;

constexpr const char* kStateSql =
    "SELECT pg_catalog.current_setting('pgdiode.state'), pg_catalog.current_setting('pgdiode.reason'), "
    "pg_catalog.pg_last_wal_replay_lsn(), pg_catalog.pg_last_xact_replay_timestamp(), "
    "pg_catalog.current_setting('pgdiode.history', true), pg_catalog.pg_postmaster_start_time(), "
    "pg_catalog.current_setting('pgdiode.changes', true)";
// All historians are asked together, so one plant's locked catalog must not keep the others waiting.
constexpr const char* kCatalogSettingsSql =
    "pg_catalog.set_config('search_path', 'pg_catalog', true), pg_catalog.set_config('jit', 'off', true), "
    "pg_catalog.set_config('lock_timeout', '1s', true)";
constexpr const char* kSetCatalogSettingsSql =
    "SELECT pg_catalog.set_config('search_path', 'pg_catalog', true), pg_catalog.set_config('jit', 'off', "
    "true)";
constexpr const char* kPositionSql =
    "SELECT pg_catalog.pg_last_wal_replay_lsn(), pg_catalog.pg_last_wal_receive_lsn(), "
    "pg_catalog.pg_last_xact_replay_timestamp(), pg_catalog.current_setting('pgdiode.history')";

// A pg_lsn or a timestamp of the first row. Null is 0.
uint64 Uint64At(const PGresult* result, int column) {
  uint64 value = 0;
  if (PQgetlength(result, 0, column) == sizeof value)
    memcpy(&value, PQgetvalue(result, 0, column), sizeof value);
  return pg_ntoh64(value);
}

const char* LsnText(uint64 lsn) {
  return psprintf("%X/%X", static_cast<uint32>(lsn >> 32), static_cast<uint32>(lsn));
}

const char* FirstLine(const char* message) { return pnstrdup(message, strcspn(message, "\n")); }

const char* NameOfPrepared(uint64 digest) { return psprintf("pgdiode " UINT64_FORMAT, digest); }

bool SendStatement(PGconn* connection, const char* sql, const Parameters& parameters = {}) {
  return sql == nullptr || PQsendQueryParams(connection, sql, static_cast<int>(parameters.types.size()),
                                             parameters.types.data(), parameters.values.data(),
                                             parameters.lengths.data(), parameters.formats.data(), 1) == 1;
}

// For a statement that the mirror's session may have prepared. Its parameters are texts.
bool SendUsual(Connection& to, const char* sql, std::initializer_list<const char*> texts = {}) {
  const int count = static_cast<int>(texts.size());
  const uint64 digest = DigestOf(sql);
  if (to.session().prepared.Has(digest))
    return PQsendQueryPrepared(to.get(), NameOfPrepared(digest), count, texts.begin(), nullptr, nullptr, 1) ==
           1;
  return PQsendQueryParams(to.get(), sql, count, nullptr, texts.begin(), nullptr, nullptr, 1) == 1;
}

bool SendDescribe(PGconn* connection, const char* sql) {
  return sql == nullptr ||
         (PQsendPrepare(connection, "", sql, 0, nullptr) == 1 && PQsendDescribePrepared(connection, "") == 1);
}

}  // namespace

void Attempt::Start(const Question& question, const MirrorAddress& mirror, const Freshness* stale_from,
                    RowStore& store) {
  question_ = &question;
  mirror_ = &mirror;
  store_ = &store;
  keys_tried_ = 0;
  failure_ = nullptr;
  members_ = 0;
  stale_from_ = stale_from;
  batch_ = store.BeginBatch(question.historian);
  answer_ = {.historian = question.historian, .mirror = pstrdup(mirror.label)};
  started_at_ms_ = MonotonicMs();
  liveness_.Heard();
  step_ = Step::kLogin;

  if (const Answer* earlier = question.EarlierAnswer()) return ContinueTransaction(*earlier);
  connection_ = &question.historian->connections.Take();
  if (connection_->Resume(mirror, question.historian->login)) return Send();
  if (!TryNextKey()) Fail(Outcome::kRefused, "the hub has no key for this historian");
}

// The data is that of the earlier answer, and so are its state and position.
void Attempt::ContinueTransaction(const Answer& earlier) {
  answer_ = earlier;
  answer_.rows = 0;
  answer_.digest = 0;
  answer_.warns_of_lack = false;
  connection_ = std::exchange(question_->reading->connection, nullptr);
  if (connection_ == nullptr)
    return Fail(Outcome::kInterrupted, "this statement's transaction there has ended");
  if (!connection_->IsFor(*mirror_, question_->historian->login))
    return Fail(Outcome::kInterrupted, "the reader's login has changed during this statement");
  Send();
}

// Begins a login, unless no key is left.
bool Attempt::TryNextKey() {
  const Historian& historian = *question_->historian;
  const std::optional<HubKey> key = ReadHubKey(historian.login.key_file, keys_tried_++);
  if (!key) return false;
  events_ = POLLOUT;
  connection_->Open(*mirror_, historian.login, *key);
  if (PQstatus(connection()) == CONNECTION_BAD)
    Fail(Outcome::kUnreachable, FirstLine(PQerrorMessage(connection())));
  return true;
}

void Attempt::Want(Sockets sockets) const {
  sockets[0] = {running() ? PQsocket(connection()) : -1, events_};
  sockets[1] = liveness_.Wanted();
}

void Attempt::Advance(Sockets sockets, int64 polled_at_ms) {
  if (sockets[0].revents != 0) {
    step_ == Step::kLogin ? ContinueLogin() : Receive();
    liveness_.Heard();
  } else if (!liveness_.Check(sockets[0].fd, sockets[1].revents, polled_at_ms)) {
    Fail(Outcome::kUnreachable, psprintf("no sign of life for %d ms", Liveness::kSilenceLimitMs));
  } else if (step_ == Step::kLogin && polled_at_ms - started_at_ms_ > kLoginLimitMs) {
    Fail(Outcome::kUnreachable, psprintf("the login took over %d ms", kLoginLimitMs));
  }
}

void Attempt::Abandon() {
  PQclear(result_);
  result_ = nullptr;
  liveness_.EndProbe();
  if (Connection* connection = std::exchange(connection_, nullptr)) {
    connection->Close();
    question_->historian->connections.GiveBack(*connection);
  }
  step_ = Step::kEnded;
}

void Attempt::ContinueLogin() {
  const PostgresPollingStatusType status = PQconnectPoll(connection());
  if (status == PGRES_POLLING_FAILED) return FailLogin();
  if (status != PGRES_POLLING_OK) {
    events_ = status == PGRES_POLLING_READING ? POLLIN : POLLOUT;
    return;
  }
  if (PQsetnonblocking(connection(), 1) != 0 || PQenterPipelineMode(connection()) != 1) return FailAsLost();
  Send();
}

void Attempt::FailLogin() {
  const char* const message = PQerrorMessage(connection());
  // While a key is being rotated, the mirror may have only an older one.
  if (strstr(message, " 28P01: ") != nullptr && TryNextKey()) return;
  if (strstr(message, kHubUser) != nullptr)
    return Fail(Outcome::kRefused, "it is not a mirror whose configuration has hub.roles");
  // A wrong key, a role that is not admitted, and no right to connect.
  for (const char* sqlstate : {" 28P01: ", " 28000: ", " 42501: "}) {
    const char* const found = strstr(message, sqlstate);
    if (found == nullptr) continue;
    const bool lacks_right = refusers_.AddLogin(message, mirror_->label, past_refusals());
    Fail(Outcome::kRefused, FirstLine(found + strlen(sqlstate)));
    if (lacks_right) KeepRefusal();
    return;
  }
  Fail(Outcome::kUnreachable, FirstLine(message));
}

void Attempt::Send() {
  PGconn* const to = connection();
  if (question_->has_infinite_interval && PQserverVersion(to) < 170000) {
    answer_.sqlstate = ERRCODE_FDW_ERROR;
    return Fail(Outcome::kError, "an infinite interval needs a plant on PostgreSQL 17 or later");
  }
  connection_->session().is_spent |= question_->is_readers;
  unread_rollback_ = connection_->TakeUnreadRollback();
  const char* const state_sql =
      question_->reads_catalog ? psprintf("%s, %s", kStateSql, kCatalogSettingsSql) : kStateSql;
  // The state is flushed by itself, so that no time is spent on a long query whose answer would be rejected.
  // A snapshot that is kept comes in a later transaction, so that it is no older than the state's position.
  preparations_left_ = 0;
  const bool sent =
      Prepare(state_sql) && Prepare(question_->settings.sql) && Prepare(kPositionSql) &&
      SendIfIncluded(Step::kState, state_sql) &&
      (Includes(Step::kStateSync) ? PQpipelineSync(to) : PQsendFlushRequest(to)) == 1 &&
      (!Includes(Step::kLocks) ||
       (PQsendPrepare(to, "", question_->locks_sql, 0, nullptr) == 1 && PQpipelineSync(to) == 1)) &&
      SendIfIncluded(Step::kBegin, "BEGIN ISOLATION LEVEL REPEATABLE READ") &&
      (Includes(Step::kMembers) ? SendMembers() : SendScan());
  NextStep();
  sent ? Flush() : FailAsLost();
}

// The savepoint brings the plant's settings back.
bool Attempt::SendMembers() {
  const std::array statements = {"SAVEPOINT members", kSetCatalogSettingsSql, question_->members_sql,
                                 "ROLLBACK TO members", "RELEASE members"};
  members_statements_left_ = statements.size();
  return std::ranges::all_of(statements, [&](const char* sql) { return SendStatement(connection(), sql); }) &&
         PQsendFlushRequest(connection()) == 1;
}

bool Attempt::SendScan() {
  PGconn* const to = connection();
  return SendSettings() && SendIfIncluded(Step::kSavepoint, "SAVEPOINT scan") &&
         SendDescribe(to, question_->columns_sql) && SendRows() && SendStatement(to, question_->labels_sql) &&
         SendStatement(to, question_->absence_sql) && SendEnding();
}

// A cursor that is lost must give the same rows again, so it starts at the table's first page.
bool Attempt::SendRows() const {
  PGconn* const to = connection();
  if (!Includes(Step::kDeclare)) return SendStatement(to, question_->rows_sql, question_->parameters);
  return SendStatement(to, "SET LOCAL synchronize_seqscans = off") &&
         SendStatement(to, psprintf("DECLARE scan NO SCROLL CURSOR FOR %s", question_->rows_sql),
                       question_->parameters) &&
         SendStatement(to, FetchSql(question_->first_rows));
}

// Parsing and planning the statements around a small scan would take longer than the scan. If one cannot be
// prepared, the connection is closed.
bool Attempt::Prepare(const char* sql) {
  RecentDigests& prepared = connection_->session().prepared;
  if (sql == nullptr || prepared.IsFull() || prepared.Has(DigestOf(sql))) return true;
  prepared.Add(DigestOf(sql));
  ++preparations_left_;
  return PQsendPrepare(connection(), NameOfPrepared(DigestOf(sql)), sql, 0, nullptr) == 1;
}

bool Attempt::SendSettings() const {
  const MirrorSettings& own = question_->settings;
  if (!Includes(Step::kSettings) || own.objections_sql == nullptr)
    return SendIfIncluded(Step::kSettings, own.sql);
  const MirrorSession& session = connection_->session();
  const bool has_passed = own.objections_digest != 0 && session.passed.Has(own.objections_digest);
  return SendUsual(*connection_, own.sql,
                   {own.objections_sql, has_passed ? session.changes.data() : nullptr});
}

bool Attempt::SendIfIncluded(Step step, const char* sql) const {
  return !Includes(step) || SendUsual(*connection_, sql);
}

// Sends all that follows the question's own statements.
bool Attempt::SendEnding() {
  bool sent =
      SendIfIncluded(Step::kRollback, "ROLLBACK TO scan") && SendIfIncluded(Step::kRelease, "RELEASE scan");
  if (Includes(Step::kRedefined)) {
    const List* const check =
        RedefinitionCheckSql(question_->historian->hides_catalog, connection_->session().has_check);
    check_statements_left_ = list_length(check);
    for (const char* sql : Each<char>(check)) sent = sent && SendStatement(connection(), sql);
  }
  return sent && SendIfIncluded(Step::kPosition, kPositionSql) && PQpipelineSync(connection()) == 1;
}

void Attempt::Flush() {
  const int unsent = PQflush(connection());
  if (unsent < 0 || PQstatus(connection()) == CONNECTION_BAD) return FailAsLost();
  events_ = unsent == 0 ? POLLIN : POLLIN | POLLOUT;
}

void Attempt::Receive() {
  if ((events_ & POLLOUT) != 0) Flush();
  if (!running()) return;
  const int64 turn_ends_ms = MonotonicMs() + kTurnMs;
  // libpq may leave the end of a TLS record in OpenSSL's buffer, where poll() cannot see it. A record has at
  // most 16 kB and each read has room for 8 kB, so reading goes on while a read completes anything.
  for (int fruitless_reads = 0; running() && fruitless_reads < 2; ++fruitless_reads) {
    const bool open = PQconsumeInput(connection()) == 1;
    while (running() && PQstatus(connection()) == CONNECTION_OK && PQisBusy(connection()) == 0) {
      result_ = PQgetResult(connection());
      result_ == nullptr ? EndStatement() : Take(result_);
      PQclear(result_);
      result_ = nullptr;
      fruitless_reads = -1;
    }
    if (running() && (!open || PQstatus(connection()) != CONNECTION_OK)) FailAsLost();
    CHECK_FOR_INTERRUPTS();
    if (fruitless_reads < 0 && MonotonicMs() >= turn_ends_ms) {
      events_ = POLLIN | POLLOUT;  // So poll() gives another turn, even if only OpenSSL has more.
      return;
    }
  }
}

bool Attempt::Includes(Step step) const {
  const bool first = question_->EarlierAnswer() == nullptr;
  switch (step) {
    case Step::kLastRollback:
    case Step::kLastSync:
      return unread_rollback_;
    case Step::kPrepare:
      return preparations_left_ > 0;
    case Step::kState:
    case Step::kPosition:
      return first;
    case Step::kStateSync:
    case Step::kBegin:
      return first && question_->keeps_snapshot;
    case Step::kLocks:
    case Step::kLocksSync:
      return Includes(Step::kBegin) && question_->locks_sql != nullptr;
    case Step::kMembers:
      return question_->members_sql != nullptr;
    case Step::kSettings:
      return question_->settings.sql != nullptr && question_->rows_sql != nullptr;
    case Step::kParse:
    case Step::kColumns:
      return question_->columns_sql != nullptr;
    case Step::kInOrder:
    case Step::kDeclare:
      return question_->rows_sql != nullptr && question_->first_rows > 0;
    case Step::kRows:
      return question_->rows_sql != nullptr;
    case Step::kLabels:
      return question_->labels_sql != nullptr;
    case Step::kAbsence:
      return question_->absence_sql != nullptr;
    case Step::kSavepoint:
    case Step::kRelease:
      return question_->outlasts_error;
    case Step::kSkipped:
    case Step::kRollback:
      return failure_ != nullptr;
    case Step::kRedefined:
      return question_->checks_definitions;
    default:
      return true;
  }
}

void Attempt::NextStep() {
  if (step_ == Step::kSync) return FailAsLost();
  do {
    step_ = static_cast<Step>(static_cast<int>(step_) + 1);
  } while (!Includes(step_));
  if (step_ == Step::kRows && PQsetSingleRowMode(connection()) != 1)
    elog(ERROR, "could not read a mirror's rows one by one");
}

void Attempt::EndStatement() {
  if (step_ == Step::kPrepare && --preparations_left_ > 0) return;
  if (step_ == Step::kMembers) {
    if (--members_statements_left_ > 0) return;
    SendScan() ? Flush() : FailAsLost();
    if (!running()) return;
  }
  if (step_ == Step::kRedefined && --check_statements_left_ > 0) return;
  if (step_ != Step::kSkipped) NextStep();
}

void Attempt::Take(const PGresult* result) {
  if (PQresultStatus(result) == PGRES_FATAL_ERROR) return TakeError(result);
  switch (step_) {
    case Step::kState:
      return TakeState(result);
    case Step::kMembers:
      return TakeMembers(result);
    case Step::kSettings:
      return TakeSettings(result);
    case Step::kColumns:
      return TakeColumns(result);
    case Step::kRows:
      return TakeRows(result);
    case Step::kLabels:
      return TakeLabels(result);
    case Step::kAbsence:
      if (PQntuples(result) > 0)
        FailAsChanged(psprintf("\"%s\" %s", PQgetvalue(result, 0, 0), PQgetvalue(result, 0, 1)));
      return;
    case Step::kRedefined:
      if (PQntuples(result) == 0) return;
      return Fail(Outcome::kInterrupted,
                  psprintf("the plant has redefined %s during this statement", PQgetvalue(result, 0, 0)));
    case Step::kSkipped:
      if (PQresultStatus(result) == PGRES_PIPELINE_SYNC) NextStep();
      return;
    case Step::kLastSync:
    case Step::kStateSync:
    case Step::kLocksSync:
      return PQresultStatus(result) == PGRES_PIPELINE_SYNC ? NextStep() : FailAsLost();
    case Step::kPosition:
      answer_.position = Uint64At(result, 0);
      last_commit_ = static_cast<TimestampTz>(Uint64At(result, 2));
      history_ = ServedHistory::Parse(PQgetvalue(result, 0, 3));
      replaying_ = Uint64At(result, 1) != answer_.position;
      return;
    case Step::kSync:
      return PQresultStatus(result) == PGRES_PIPELINE_SYNC ? Complete() : FailAsLost();
    default:
      return;
  }
}

void Attempt::TakeState(const PGresult* result) {
  if (PQntuples(result) != 1 || PQnfields(result) < 7) return FailAsLost();
  const ServedHistory history = ServedHistory::Parse(PQgetvalue(result, 0, 4));
  if (!history.known()) {
    return Fail(Outcome::kUnreachable,
                "it does not show which history it serves. If it runs pgdiode 0.5.0 or older, upgrade it");
  }
  server_start_ = static_cast<TimestampTz>(Uint64At(result, 5));
  changes_ = pstrdup(PQgetvalue(result, 0, 6));
  answer_.state = pstrdup(PQgetvalue(result, 0, 0));
  answer_.reason = pstrdup(PQgetvalue(result, 0, 1));
  answer_.position = Uint64At(result, 2);
  answer_.data_from = {UInt64GetDatum(Uint64At(result, 3)), PQgetisnull(result, 0, 3) != 0};

  const bool live = strcmp(answer_.state, "live") == 0;
  answer_.outcome = live ? Outcome::kAnswered : Outcome::kAnsweredStale;
  reached_ = {answer_.position, DatumGetInt64(answer_.data_from.value), history};
  const bool is_overruled = refusers_.AreAheadOf(answer_.state, reached_);
  if (!live && (is_overruled || stale_from_ == kOnlyLive || reached_.IsBefore(*stale_from_))) {
    answer_.freshness = New<Freshness>(reached_);
    return Fail(Outcome::kNotLive, answer_.reason);
  }
  if (is_overruled) return Fail(Outcome::kBehind, "it is behind a mirror that has refused this reader");
  if (!live && !question_->reads_catalog && past_refusals().Bar(mirror_->label, answer_.state, reached_))
    return Fail(Outcome::kRefused, PastRefusals::kWhyBarred);

  const Seen& seen = question_->historian->seen;
  // A later commit at an earlier position shows that the plant has been restored. The hub's tables follow it
  // there.
  const bool is_later = !answer_.data_from.isnull &&
                        DatumGetInt64(answer_.data_from.value) > seen.data_from + kCommitDisorderUs;
  if ((question_->is_survey && is_later) || question_->only_mirror != nullptr) return;
  const bool same_mirror = strcmp(seen.mirror.data(), answer_.mirror) == 0;
  const bool must_pass = seen.replaying && !same_mirror;
  // A server replays one history for as long as it runs, through more runs of the sender than it can show.
  const bool same_server = same_mirror && server_start_ == seen.server_start;
  if (answer_.position < seen.position + (must_pass ? 1 : 0)) {
    Fail(Outcome::kBehind, psprintf("it is at %s, and this session has seen %s%s", LsnText(answer_.position),
                                    must_pass ? "the record after " : "", LsnText(seen.position)));
  } else if (!question_->is_survey && !same_server && seen.history.known() &&
             !history.Continues(seen.history, seen.position)) {
    answer_.other_history = true;
    Fail(Outcome::kBehind, "its history is not known to continue the one that this session has seen");
  }
}

void Attempt::TakeMembers(const PGresult* result) {
  if (PQnfields(result) != kAlikeMembersColumns) return;  // It is of another statement of the step.
  members_ = (DigestOfRows(result) ^ DigestOf(mirror_->label)) | 1;
  question_ = New<Question>(FleetTable::WithMembers(*question_, result));
  if (question_->missing != nullptr && question_->is_known_missing) FailAsLacking();
}

void Attempt::TakeSettings(const PGresult* result) {
  if (const char* const lack = TakeKeptTables(result, mirror_->label)) return Fail(Outcome::kNoHistory, lack);
  const char* const difference = question_->settings.Difference(result);
  if (difference == nullptr) {
    // A later scan has looked by an older snapshot.
    if (!Includes(Step::kState) || question_->settings.objections_digest == 0) return;
    MirrorSession& session = connection_->session();
    if (strcmp(session.changes.data(), changes_) != 0) session.passed = {};
    strlcpy(session.changes.data(), changes_, session.changes.size());
    return session.passed.Add(question_->settings.objections_digest);
  }
  if (IsOneOf(difference, {CureForHiddenCatalogs()})) return Fail(Outcome::kRefused, difference);
  // An older session on the mirror has the settings of its login, so the next attempt opens a new one.
  if (keys_tried_ == 0) return Fail(Outcome::kInterrupted, difference);
  answer_.sqlstate = ERRCODE_FDW_ERROR;
  Fail(Outcome::kError, difference);
}

void Attempt::TakeColumns(const PGresult* result) {
  const char* const encoding = PQparameterStatus(connection(), "server_encoding");
  if (encoding == nullptr || !IsOneOf(encoding, question_->encodings))
    return FailAsChanged("its encoding is not one that the hub expects");
  int i = 0;
  for (const ExpectedColumn* column : Each<ExpectedColumn>(question_->columns)) {
    // A domain is described as its base type. A field is not cast, and crosses without its name.
    const bool fits =
        i < PQnfields(result) && (column->typmod == -1 || column->typmod == PQfmod(result, i)) &&
        (column->field == nullptr
             ? CanHold(column->type, PQftype(result, i))
             : column->type == PQftype(result, i) && strcmp(column->field, PQfname(result, i)) == 0);
    if (!fits && column->field != nullptr)
      return FailAsChanged(psprintf("column \"%s\" no longer has the same fields", column->name));
    if (!fits) {
      return FailAsChanged(psprintf("column \"%s\" is no longer of type %s", column->name,
                                    format_type_with_typemod(column->type, column->typmod)));
    }
    ++i;
  }
  if (i != PQnfields(result)) FailAsChanged("a composite column has a new field");
}

void Attempt::TakeRows(const PGresult* result) {
  if (question_->keeps_snapshot) answer_.digest += DigestOfRows(result);
  if (!question_->stores_rows) return;
  const auto name_historian = [](void* historian) {
    errcontext("reading a row from historian \"%s\"", As<Historian>(historian)->name);
  };
  ErrorContextCallback context{error_context_stack, name_historian, question_->historian};
  error_context_stack = &context;
  store_->Add(batch_, result);
  error_context_stack = context.previous;
  answer_.rows += PQntuples(result);
}

void Attempt::TakeLabels(const PGresult* result) {
  if (PQntuples(result) != 1 || PQnfields(result) != list_length(question_->enums)) return FailAsLost();
  Decoder decoder;
  decoder.Prepare(TEXTARRAYOID);
  for (int i = 0; i < PQnfields(result); ++i) {
    const auto& expected = *As<ExpectedEnum>(list_nth(question_->enums, i));
    if (expected.Fits(TextList(decoder.Decode(PQgetvalue(result, 0, i), PQgetlength(result, 0, i)))))
      continue;
    return FailAsChanged(psprintf("the enum of column \"%s\" no longer has the same labels",
                                  get_attname(expected.table, expected.column, false)));
  }
}

void Attempt::TakeError(const PGresult* result) {
  const char* const code = PQresultErrorField(result, PG_DIAG_SQLSTATE);
  const char* message = PQresultErrorField(result, PG_DIAG_MESSAGE_PRIMARY);
  if (code == nullptr || strlen(code) != 5 || message == nullptr) return FailAsLost();
  // A missing table or right is for the scan that needs it to report.
  if (step_ == Step::kLocks && IsOneOf(pnstrdup(code, 2), {"3F", "42"})) return;
  message = pstrdup(message);
  answer_.sqlstate = MAKE_SQLSTATE(code[0], code[1], code[2], code[3], code[4]);
  if (const char* const rule = PQresultErrorField(result, PG_DIAG_CONSTRAINT_NAME);
      rule != nullptr && IsOneOf(rule, {"pgdiode.history"}))
    return Fail(Outcome::kIncomplete, message);
  if (answer_.sqlstate == ERRCODE_INSUFFICIENT_PRIVILEGE) {
    if (step_ == Step::kRedefined) {
      question_->historian->hides_catalog = true;  // The next attempt makes the coarse check.
      return Fail(Outcome::kInterrupted, message);
    }
    if (!question_->reads_catalog && answer_.state != nullptr) {
      // A later scan of a statement knows only the position of the first.
      const Freshness earlier{answer_.position, DatumGetInt64(answer_.data_from.value)};
      past_refusals().Add(mirror_->label, Includes(Step::kState) ? reached_ : earlier);
    }
    FailScan(Outcome::kRefused, message);
    if (!Includes(Step::kState) || answer_.state == nullptr) return;
    refusers_.Add(answer_.state, reached_);
    return KeepRefusal();
  }
  // No such table, column or schema. If this mirror has failed so with these members, another table is meant.
  // A sibling's failure says nothing, since each replays a drop in its own time.
  if (members_ != 0 && !failed_members_.Has(members_) && IsOneOf(code, {"42P01", "42703", "3F000"})) {
    failed_members_.Add(members_);
    answer_.lost_member = true;
    return Fail(Outcome::kInterrupted, message);
  }
  if (step_ == Step::kParse && question_->missing != nullptr && IsOneOf(code, {"42P01", "42703", "3F000"}))
    return FailAsLacking();
  // No such table, column or schema, or a column that is no longer composite or an array.
  if (step_ == Step::kParse && IsOneOf(code, {"42P01", "42703", "3F000", "42809", "42804"}))
    return FailScan(Outcome::kChanged, psprintf("%s: %s", question_->table, message));
  if (step_ == Step::kLabels && answer_.sqlstate == ERRCODE_UNDEFINED_FUNCTION)
    return FailAsChanged("a column is no longer an enum");
  // The classes that are the mirror's trouble: the connection, a conflict with replay, a lack of resources, a
  // cancellation or shutdown, an I/O error, and damage. So are the limits on a transaction's time.
  if (IsOneOf(pnstrdup(code, 2), {"08", "40", "53", "57", "58", "XX"}) || IsOneOf(code, {"25P03", "25P04"}))
    return Fail(Outcome::kInterrupted, message);
  if (step_ == Step::kState) return Fail(Outcome::kUnreachable, psprintf("it is no mirror: %s", message));
  if (step_ == Step::kSettings || step_ == Step::kPrepare)
    answer_.sqlstate = ERRCODE_FDW_ERROR;  // No handler may take it for the query's.
  FailScan(Outcome::kError, message);
}

void Attempt::Complete() {
  Historian* const historian = question_->historian;
  // A reader who has only learnt that a mirror is not live has seen none of its rows.
  const bool is_only_state = question_->reads_catalog && !question_->is_survey;
  if (Includes(Step::kPosition) && question_->only_mirror == nullptr &&
      !(is_only_state && answer_.outcome == Outcome::kAnsweredStale)) {
    // A mirror that is not live may never get another record, so its siblings need not be beyond it.
    historian->seen = {answer_.position, replaying_ && answer_.outcome == Outcome::kAnswered, last_commit_};
    historian->seen.history = history_;
    historian->seen.server_start = server_start_;
    strlcpy(historian->seen.mirror.data(), answer_.mirror, historian->seen.mirror.size());
  }
  if (Includes(Step::kRedefined)) connection_->session().has_check = true;
  if (failure_ == nullptr) {
    store_->CompleteBatch(batch_);
    answer_.lacks = question_->lacks;
    answer_.warns_of_lack = question_->warns_of_lack;
  } else {
    failure_->but_for_error = New<Answer>(answer_);
    answer_ = *failure_;
  }
  if (question_->keeps_snapshot) {
    question_->reading->connection = connection_;
    question_->reading->owes_check = !question_->checks_definitions;
  } else {
    historian->connections.GiveBack(*connection_);
  }
  connection_ = nullptr;
  step_ = Step::kEnded;
}

void Attempt::Fail(Outcome outcome, const char* reason) {
  answer_.outcome = outcome;
  answer_.reason = reason;
  answer_.rows = 0;
  Abandon();
}

// For an error that leaves the mirror's session sound. After a refusal of a first scan, a sibling is asked.
void Attempt::FailScan(Outcome outcome, const char* reason) {
  const bool has_moment = outcome == Outcome::kError || question_->EarlierAnswer() != nullptr;
  if (!question_->outlasts_error || !has_moment || step_ < Step::kParse || step_ > Step::kAbsence)
    return Fail(outcome, reason);
  answer_.rows = 0;
  failure_ = New<Answer>(answer_);
  failure_->outcome = outcome;
  failure_->reason = reason;
  answer_.sqlstate = 0;
  step_ = Step::kSkipped;
  SendEnding() ? Flush() : FailAsLost();
}

void Attempt::KeepRefusal() {
  if (refusal_ == nullptr) refusal_ = New<Answer>(answer_);
}

void Attempt::FailAsChanged(const char* how) {
  Fail(Outcome::kChanged, psprintf("%s: %s", question_->table, how));
}

void Attempt::FailAsLacking() {
  answer_.name_in_may_lack = question_->name_in_may_lack;
  FailScan(Outcome::kLacking, psprintf("it has no %s", question_->missing));
}

void Attempt::FailAsLost() {
  Fail(Outcome::kInterrupted,
       psprintf("the connection was lost: %s", FirstLine(PQerrorMessage(connection()))));
}

}  // namespace pgdiode::hub
