#include "hub/fdw/attempt.h"

#include "pgext/shared/hub_login.h"

extern "C" {
#include <mb/pg_wchar.h>
#include <port/pg_bswap.h>
}

namespace pgdiode::hub {
namespace {

constexpr int kLoginLimitMs = 10'000;
// A commit takes its time before its place in the WAL, so times can be a little out of order.
constexpr int64 kCommitDisorderUs = 1'000'000;

constexpr const char* kStateSql =
    "SELECT pg_catalog.current_setting('pgdiode.state'), pg_catalog.current_setting('pgdiode.reason'), "
    "pg_catalog.pg_last_wal_replay_lsn(), pg_catalog.pg_last_xact_replay_timestamp()";
// All historians are asked together, so one plant's locked catalog must not keep the others waiting.
constexpr const char* kCatalogSettingsSql =
    "pg_catalog.set_config('search_path', 'pg_catalog', true), pg_catalog.set_config('jit', 'off', true), "
    "pg_catalog.set_config('lock_timeout', '1s', true)";
constexpr const char* kPositionSql =
    "SELECT pg_catalog.pg_last_wal_replay_lsn(), pg_catalog.pg_last_wal_receive_lsn(), "
    "pg_catalog.pg_last_xact_replay_timestamp()";

// PostgreSQL reads rows as of the snapshot, but finds tables, partitions and views as they are now. This
// finds a relation that the transaction has used, and whose definition or name a commit has changed since the
// snapshot. The snapshot then shows a row of the catalog that has been deleted.
constexpr const char* kRedefinedSql = R"(
  SELECT name
  FROM pg_catalog.pg_snapshot_xmin(pg_catalog.pg_current_snapshot()) oldest,
       (SELECT relation, relation::pg_catalog.regclass::pg_catalog.text AS name FROM pg_catalog.pg_lock_status()
        WHERE pid OPERATOR(pg_catalog.=) pg_catalog.pg_backend_pid() AND relation OPERATOR(pg_catalog.>=) 16384) used,
       pg_catalog.parse_ident(name) parts,
       pg_catalog.unnest(ARRAY(
         SELECT xmax FROM pg_catalog.pg_class WHERE oid OPERATOR(pg_catalog.=) relation UNION ALL
         SELECT xmax FROM pg_catalog.pg_class
         WHERE relname OPERATOR(pg_catalog.=) parts[pg_catalog.cardinality(parts)]::pg_catalog.name COLLATE pg_catalog."C" UNION ALL
         SELECT xmax FROM pg_catalog.pg_inherits WHERE inhparent OPERATOR(pg_catalog.=) relation UNION ALL
         SELECT xmax FROM pg_catalog.pg_rewrite WHERE ev_class OPERATOR(pg_catalog.=) relation)) deleter,
       pg_catalog.int8mi(pg_catalog.age(oldest::pg_catalog.xid), pg_catalog.age(deleter)) later
  WHERE CASE WHEN later OPERATOR(pg_catalog.>=) 0 THEN 'committed' OPERATOR(pg_catalog.=) pg_catalog.txid_status(
          oldest::pg_catalog.text::pg_catalog.int8 OPERATOR(pg_catalog.+) later) END)";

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

bool SendStatement(PGconn* connection, const char* sql, const Parameters& parameters = {}) {
  return sql == nullptr || PQsendQueryParams(connection, sql, static_cast<int>(parameters.types.size()),
                                             parameters.types.data(), parameters.values.data(),
                                             parameters.lengths.data(), parameters.formats.data(), 1) == 1;
}

bool SendDescribe(PGconn* connection, const char* sql) {
  return sql == nullptr ||
         (PQsendPrepare(connection, "", sql, 0, nullptr) == 1 && PQsendDescribePrepared(connection, "") == 1);
}

}  // namespace

void Attempt::Start(const Question& question, const MirrorAddress& mirror, uint64 stale_from,
                    RowStore& store) {
  question_ = &question;
  mirror_ = &mirror;
  store_ = &store;
  keys_tried_ = 0;
  stale_from_ = stale_from;
  batch_ = store.BeginBatch();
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
    if (const char* found = strstr(message, sqlstate))
      return Fail(Outcome::kRefused, FirstLine(found + strlen(sqlstate)));
  }
  Fail(Outcome::kUnreachable, FirstLine(message));
}

void Attempt::Send() {
  PGconn* const to = connection();
  unread_commit_ = connection_->TakeUnreadCommit();
  const char* const state_sql =
      question_->reads_catalog ? psprintf("%s, %s", kStateSql, kCatalogSettingsSql) : kStateSql;
  const auto send = [&](Step step, const char* sql) { return !Includes(step) || SendStatement(to, sql); };
  // The state is flushed by itself, so that no time is spent on a long query whose answer would be rejected.
  // A snapshot that is kept comes in a later transaction, so that it is no older than the state's position.
  const bool sent = send(Step::kState, state_sql) &&
                    (Includes(Step::kStateSync) ? PQpipelineSync(to) : PQsendFlushRequest(to)) == 1 &&
                    send(Step::kBegin, "BEGIN ISOLATION LEVEL REPEATABLE READ") &&
                    SendDescribe(to, question_->columns_sql) &&
                    SendStatement(to, question_->rows_sql, question_->parameters) &&
                    SendStatement(to, question_->absence_sql) && send(Step::kRedefined, kRedefinedSql) &&
                    send(Step::kPosition, kPositionSql) && PQpipelineSync(to) == 1;
  NextStep();
  sent ? Flush() : FailAsLost();
}

void Attempt::Flush() {
  const int unsent = PQflush(connection());
  if (unsent < 0 || PQstatus(connection()) == CONNECTION_BAD) return FailAsLost();
  events_ = unsent == 0 ? POLLIN : POLLIN | POLLOUT;
}

void Attempt::Receive() {
  if ((events_ & POLLOUT) != 0) Flush();
  if (!running()) return;
  // libpq may leave the end of a TLS record in OpenSSL's buffer, where poll() cannot see it. A record has at
  // most 16 kB and each read has room for 8 kB, so reading goes on while a read completes anything.
  for (int fruitless_reads = 0; running() && fruitless_reads < 2; ++fruitless_reads) {
    const bool open = PQconsumeInput(connection()) == 1;
    while (running() && PQstatus(connection()) == CONNECTION_OK && PQisBusy(connection()) == 0) {
      result_ = PQgetResult(connection());
      result_ == nullptr ? NextStep() : Take(result_);
      PQclear(result_);
      result_ = nullptr;
      fruitless_reads = -1;
    }
    if (running() && (!open || PQstatus(connection()) != CONNECTION_OK)) FailAsLost();
    CHECK_FOR_INTERRUPTS();
  }
}

bool Attempt::Includes(Step step) const {
  const bool first = question_->EarlierAnswer() == nullptr;
  switch (step) {
    case Step::kLastCommit:
    case Step::kLastSync:
      return unread_commit_;
    case Step::kState:
    case Step::kPosition:
      return first;
    case Step::kStateSync:
    case Step::kBegin:
      return first && question_->keeps_snapshot;
    case Step::kParse:
    case Step::kColumns:
      return question_->columns_sql != nullptr;
    case Step::kRows:
      return question_->rows_sql != nullptr;
    case Step::kAbsence:
      return question_->absence_sql != nullptr;
    case Step::kRedefined:
      return question_->keeps_snapshot;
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

void Attempt::Take(const PGresult* result) {
  if (PQresultStatus(result) == PGRES_FATAL_ERROR) return TakeError(result);
  switch (step_) {
    case Step::kState:
      return TakeState(result);
    case Step::kColumns:
      return TakeColumns(result);
    case Step::kRows:
      return TakeRows(result);
    case Step::kAbsence:
      if (PQntuples(result) > 0) FailAsChanged(psprintf("\"%s\" is new there", PQgetvalue(result, 0, 0)));
      return;
    case Step::kRedefined:
      if (PQntuples(result) == 0) return;
      return Fail(Outcome::kInterrupted,
                  psprintf("the plant has redefined %s during this statement", PQgetvalue(result, 0, 0)));
    case Step::kLastSync:
    case Step::kStateSync:
      return PQresultStatus(result) == PGRES_PIPELINE_SYNC ? NextStep() : FailAsLost();
    case Step::kPosition:
      answer_.position = Uint64At(result, 0);
      last_commit_ = static_cast<TimestampTz>(Uint64At(result, 2));
      replaying_ = Uint64At(result, 1) != answer_.position;
      return;
    case Step::kSync:
      return PQresultStatus(result) == PGRES_PIPELINE_SYNC ? Complete() : FailAsLost();
    default:
      return;
  }
}

void Attempt::TakeState(const PGresult* result) {
  if (PQntuples(result) != 1 || PQnfields(result) < 4) return FailAsLost();
  answer_.state = pstrdup(PQgetvalue(result, 0, 0));
  answer_.reason = pstrdup(PQgetvalue(result, 0, 1));
  answer_.position = Uint64At(result, 2);
  answer_.data_from = {UInt64GetDatum(Uint64At(result, 3)), PQgetisnull(result, 0, 3) != 0};

  const bool live = strcmp(answer_.state, "live") == 0;
  answer_.outcome = live ? Outcome::kAnswered : Outcome::kAnsweredStale;
  if (!live && answer_.position < stale_from_) return Fail(Outcome::kNotLive, answer_.reason);

  const Seen& seen = question_->historian->seen;
  // A later commit at an earlier position shows that the plant has been restored. The hub's tables follow it
  // there.
  const bool is_later = !answer_.data_from.isnull &&
                        DatumGetInt64(answer_.data_from.value) > seen.data_from + kCommitDisorderUs;
  if (question_->IsSurvey() && is_later) return;
  const bool must_pass = seen.replaying && strcmp(seen.mirror.data(), answer_.mirror) != 0;
  if (answer_.position < seen.position + (must_pass ? 1 : 0)) {
    Fail(Outcome::kBehind, psprintf("it is at %s, and this session has seen %s%s", LsnText(answer_.position),
                                    must_pass ? "the record after " : "", LsnText(seen.position)));
  }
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
  const auto name_historian = [](void* historian) {
    errcontext("reading a row from historian \"%s\"", As<Historian>(historian)->name);
  };
  ErrorContextCallback context{error_context_stack, name_historian, question_->historian};
  error_context_stack = &context;
  store_->Add(batch_, result);
  error_context_stack = context.previous;
  answer_.rows += PQntuples(result);
}

void Attempt::TakeError(const PGresult* result) {
  const char* const code = PQresultErrorField(result, PG_DIAG_SQLSTATE);
  const char* message = PQresultErrorField(result, PG_DIAG_MESSAGE_PRIMARY);
  if (code == nullptr || strlen(code) != 5 || message == nullptr) return FailAsLost();
  message = pstrdup(message);
  answer_.sqlstate = MAKE_SQLSTATE(code[0], code[1], code[2], code[3], code[4]);
  if (answer_.sqlstate == ERRCODE_INSUFFICIENT_PRIVILEGE) return Fail(Outcome::kRefused, message);
  // No such table, column or schema, or a column that is no longer composite or an array.
  if (step_ == Step::kParse && IsOneOf(code, {"42P01", "42703", "3F000", "42809", "42804"}))
    return FailAsChanged(message);
  // The classes that are the mirror's trouble: the connection, a conflict with replay, a lack of resources, a
  // cancellation or shutdown, an I/O error, and damage. So are the limits on a transaction's time.
  if (IsOneOf(pnstrdup(code, 2), {"08", "40", "53", "57", "58", "XX"}) || IsOneOf(code, {"25P03", "25P04"}))
    return Fail(Outcome::kInterrupted, message);
  if (step_ == Step::kState) return Fail(Outcome::kUnreachable, psprintf("it is no mirror: %s", message));
  Fail(Outcome::kError, message);
}

void Attempt::Complete() {
  Historian* const historian = question_->historian;
  if (Includes(Step::kPosition)) {
    // A mirror that is not live may never get another record, so its siblings need not be beyond it.
    historian->seen = {answer_.position, replaying_ && answer_.outcome == Outcome::kAnswered, last_commit_};
    strlcpy(historian->seen.mirror.data(), answer_.mirror, historian->seen.mirror.size());
  }
  store_->CompleteBatch(batch_, historian);
  if (question_->keeps_snapshot) {
    question_->reading->connection = connection_;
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

void Attempt::FailAsChanged(const char* how) {
  Fail(Outcome::kChanged, psprintf("%s: %s", question_->table, how));
}

void Attempt::FailAsLost() {
  Fail(Outcome::kInterrupted,
       psprintf("the connection was lost: %s", FirstLine(PQerrorMessage(connection()))));
}

}  // namespace pgdiode::hub
