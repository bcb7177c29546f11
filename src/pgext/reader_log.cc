#include "pgext/reader_log.h"

#include <array>
#include <climits>
#include <ctime>
#include <string_view>
#include <utility>

#include "pgext/log_sink.h"

// The others need this one first.
extern "C" {
#include <postgres.h>
}
#undef ENABLE_GSS  // As in compat/server.h.

extern "C" {
#include <access/xact.h>
#include <access/xlog.h>
#include <catalog/namespace.h>
#include <commands/prepare.h>
#include <executor/executor.h>
#include <fmgr.h>
#include <libpq/libpq-be.h>
#include <mb/pg_wchar.h>
#include <miscadmin.h>
#include <storage/proc.h>
#include <tcop/pquery.h>
#include <tcop/tcopprot.h>
#include <tcop/utility.h>
#include <utils/guc.h>
#include <utils/memutils.h>
#if PG_VERSION_NUM >= 150000
#include <access/xlogrecovery.h>
#endif
}

namespace pgdiode {
namespace {

enum ReaderLogLevel { kLogNothing, kLogLogins, kLogStatements };

struct {
  LogSink sink;
  int level = kLogLogins;
  char* node = nullptr;
  emit_log_hook_type previous_hook = nullptr;
  ProcessUtility_hook_type run_command = standard_ProcessUtility;
  ExecutorStart_hook_type start_query = standard_ExecutorStart;

  // Of this session.
  bool login_ended = false;  // Its record has been written, or could not be.
  bool logs_statements = false;
  const char* person = nullptr;  // These two are set if a hub vouches for them.
  const char* address = nullptr;
  FmgrInfo to_utf8{};  // From the database's encoding, if it needs a conversion.
} reader_log;

// One line of the log. A pipe takes that many bytes in one piece, so sessions' lines never mix.
class JsonLine {
 public:
  // A value that is null is written as null. A name may be in any encoding, so it is not converted. Names
  // are so short that they always leave room for some text.
  void AddName(std::string_view key, const char* value, size_t longest = NAMEDATALEN - 1) {
    AddKey(key);
    if (value == nullptr) return Append("null");
    AddString({value, strnlen(value, longest)}, nullptr);
  }

  // Takes as much off the front of `text` as fits, and says whether there is more. It must come last.
  void AddText(std::string_view& text) {
    AddKey("text");
    text = AddString(text, OidIsValid(reader_log.to_utf8.fn_oid) ? &reader_log.to_utf8 : nullptr);
    if (!text.empty()) Append(R"(,"continues":true)");
  }

  // False, with errno set, if the log refuses it.
  bool Write() {
    Append("}\n");
    const std::string_view line(bytes_.data(), size_);
    // A full disk must not shut readers out, unless the operator has asked for an audit of their statements.
    return reader_log.sink.Write(line) || (reader_log.level == kLogLogins && reader_log.sink.Defer(line));
  }

 private:
  static constexpr size_t kRoomToEnd = 64;  // For one more character, and the end of the line.

  void Append(std::string_view piece) { size_ += piece.copy(bytes_.data() + size_, bytes_.size() - size_); }

  void AddKey(std::string_view key) {
    Append(size_ == 0 ? "{\"" : ",\"");
    Append(key);
    Append("\":");
  }

  // Returns the part for which there was no room.
  std::string_view AddString(std::string_view text, FmgrInfo* to_utf8) {
    Append("\"");
    while (!text.empty() && size_ + kRoomToEnd < bytes_.size()) {
      std::array<char, 32> converted{};
      const size_t length = to_utf8 != nullptr ? Convert(text, *to_utf8, converted.data()) : 0;
      for (std::string_view rest = converted.data(); !rest.empty();) rest.remove_prefix(AddCharacter(rest));
      text.remove_prefix(length > 0 ? length : AddCharacter(text));
    }
    Append("\"");
    return text;
  }

  // Converts the first character, unless it is ASCII. Returns its length, or else 0.
  static size_t Convert(std::string_view text, FmgrInfo& to_utf8, char* converted) {
    if (!IS_HIGHBIT_SET(text[0])) return 0;
    const int length =
        Min(pg_encoding_mblen(GetDatabaseEncoding(), text.data()), static_cast<int>(text.size()));
    return DatumGetInt32(FunctionCall6(&to_utf8, Int32GetDatum(GetDatabaseEncoding()), Int32GetDatum(PG_UTF8),
                                       CStringGetDatum(text.data()), CStringGetDatum(converted),
                                       Int32GetDatum(length), /*noError=*/BoolGetDatum(true)));
  }

  // Returns the first character's length. A byte that is not UTF-8 is taken as Latin-1. All but printable
  // ASCII is escaped, so that no reader can end a line or control a terminal.
  size_t AddCharacter(std::string_view text) {
    const int length = pg_encoding_verifymbchar(PG_UTF8, text.data(), static_cast<int>(text.size()));
    const auto* const bytes = reinterpret_cast<const unsigned char*>(text.data());
    const uint32_t code = length > 0 ? utf8_to_unicode(bytes) : bytes[0];
    if (code == '\n' || code == '\t') {
      Append(code == '\n' ? "\\n" : "\\t");
    } else if (code >= 0x10000) {
      AddEscape(0xD800 + ((code - 0x10000) >> 10));
      AddEscape(0xDC00 + (code & 0x3FF));
    } else if (code < ' ' || code > '~') {
      AddEscape(code);
    } else {
      if (code == '"' || code == '\\') Append("\\");
      Append(text.substr(0, 1));
    }
    return Max(length, 1);
  }

  void AddEscape(uint16_t unit) {
    std::array<char, 7> escape{};
    snprintf(escape.data(), escape.size(), "\\u%04x", unit);
    Append(escape.data());
  }

  std::array<char, PIPE_BUF> bytes_{};
  size_t size_ = 0;
};

struct ReaderEvent {
  const char* name;
  const char* text = nullptr;
  // These three are for a hub's record of an answer.
  const char* historian = nullptr;
  const char* role = nullptr;
  uint64_t position = 0;
};

JsonLine BeginRecord(const ReaderEvent& event) {
  const Port& port = *MyProcPort;
  std::array<char, 160> text{};
  JsonLine line;

  timespec now{};
  tm utc{};
  clock_gettime(CLOCK_REALTIME, &now);
  const size_t length = strftime(text.data(), text.size(), "%FT%T", gmtime_r(&now.tv_sec, &utc));
  snprintf(&text[length], text.size() - length, ".%06ldZ", now.tv_nsec / 1000);
  line.AddName("time", text.data());
  line.AddName("node", reader_log.node);
  line.AddName("event", event.name);
  snprintf(text.data(), text.size(), "[%d] %.63s@%.63s", MyProcPid, port.user_name,
           port.database_name != nullptr ? port.database_name : "");
  line.AddName("session", text.data(), text.size());

  const bool by_hub = reader_log.person != nullptr;
  line.AddName("person", by_hub ? reader_log.person : port.user_name);
  line.AddName("address", by_hub ? reader_log.address : port.remote_host);
  if (by_hub) line.AddName("hub", port.remote_host);
  if (event.historian != nullptr) line.AddName("historian", event.historian);
  line.AddName("role", event.historian != nullptr ? event.role : port.user_name);
  line.AddName("database", port.database_name);

  // A process that has no PGPROC may be killed at any point, so it must take no spinlock.
  const uint64_t position =
      MyProc != nullptr && RecoveryInProgress() ? GetXLogReplayRecPtr(nullptr) : event.position;
  snprintf(text.data(), text.size(), "%X/%X", static_cast<uint32>(position >> 32),
           static_cast<uint32>(position));
  line.AddName("lsn", position != 0 ? text.data() : nullptr);
  return line;
}

// A long text takes several lines. False, with errno set, if the log refuses one.
bool WriteRecord(const ReaderEvent& event) {
  const JsonLine beginning = BeginRecord(event);
  std::string_view text = event.text != nullptr ? event.text : "";
  do {
    JsonLine line = beginning;
    if (event.text != nullptr) line.AddText(text);
    if (!line.Write()) return false;
  } while (!text.empty());
  return true;
}

void WriteRecordOrEnd(const ReaderEvent& event) {
  if (WriteRecord(event)) return;
  ereport(FATAL, errcode(ERRCODE_IO_ERROR), errmsg_internal("could not write to the log of readers: %m"),
          errhint("An operator must mend the log, or set log.readers to \"none\"."));
}

bool LoginIsDue() {
  return !reader_log.login_ended && MyProcPort != nullptr && MyProcPort->user_name != nullptr &&
         MyProcPort->laddr.addr.ss_family != AF_UNIX;
}

// A session's first transaction is the one that makes all checks of its login.
void RecordLogin(XactEvent event, void* /*argument*/) {
  if (event != XACT_EVENT_PRE_COMMIT || !LoginIsDue()) return;
  reader_log.login_ended = true;
  if (reader_log.level == kLogNothing) return;
  WriteRecordOrEnd({"login"});
  if (reader_log.level != kLogStatements) return;
  reader_log.logs_statements = true;
  // A statement can come in a failed transaction, which may read no catalog.
  const Oid conversion = FindDefaultConversionProc(GetDatabaseEncoding(), PG_UTF8);
  if (OidIsValid(conversion)) fmgr_info_cxt(conversion, &reader_log.to_utf8, TopMemoryContext);
  SetConfigOption("log_statement", "all", PGC_SUSET, PGC_S_OVERRIDE);
  SetConfigOption("log_min_messages", "warning", PGC_SUSET, PGC_S_OVERRIDE);
  SetConfigOption("log_parameter_max_length", "-1", PGC_SUSET, PGC_S_OVERRIDE);
}

// A hub's reload can ask for the statements of a session that is open already.
bool LogsStatements() {
  return reader_log.logs_statements || (reader_log.login_ended && reader_log.level == kLogStatements);
}

// Whether PostgreSQL sends it because of log_statement. A reader's RAISE cannot choose the function.
bool AnnouncesStatement(const ErrorData& message) {
  const std::string_view function = message.funcname != nullptr ? message.funcname : "";
  return message.elevel == LOG &&
         (function == "exec_simple_query" || function == "exec_execute_message" ||
          function == "HandleFunctionRequest") &&
         !std::string_view(message.message_id).starts_with("duration");
}

void RecordMessage(ErrorData* message) {
  if (LogsStatements() && AnnouncesStatement(*message)) {
    // A call by the fast path has no text.
    WriteRecordOrEnd({"statement", debug_query_string != nullptr ? debug_query_string : message->message});
    const bool has_parameters =
        message->detail != nullptr && strcmp(message->funcname, "exec_execute_message") == 0;
    if (has_parameters) WriteRecordOrEnd({"parameters", strchr(message->detail, '$')});
    message->output_to_server = false;
  } else if (message->elevel == FATAL && LoginIsDue()) {
    reader_log.login_ended = true;
    if (reader_log.level != kLogNothing && message->sqlerrcode != ERRCODE_CANNOT_CONNECT_NOW)
      WriteRecord({"refusal", message->message});
  }
  if (reader_log.previous_hook != nullptr) reader_log.previous_hook(message);
}

Node* InnerCommand(Node* command) {
  if (IsA(command, Query)) return castNode(Query, command)->utilityStmt;
  if (IsA(command, ExplainStmt)) return castNode(ExplainStmt, command)->query;
  return IsA(command, CreateTableAsStmt) ? castNode(CreateTableAsStmt, command)->query : nullptr;
}

// SQL's EXECUTE can run a statement that the protocol prepared, whose text no record has had.
void RecordPrepared(Node* command) {
  while (command != nullptr && !IsA(command, ExecuteStmt)) command = InnerCommand(command);
  if (command == nullptr) return;
  if (const PreparedStatement* found = FetchPreparedStatement(castNode(ExecuteStmt, command)->name, false))
    WriteRecordOrEnd({"prepared", found->plansource->query_string});
}

void RecordBound(const char* text, ParamListInfo parameters) {
  WriteRecordOrEnd({"prepared", text});
  if (parameters != nullptr && parameters->paramFetch == nullptr)
    WriteRecordOrEnd({"parameters", BuildParamLogString(parameters, nullptr, -1)});
}

void RecordCommand(PlannedStmt* statement, const char* text, bool read_only_tree,
                   ProcessUtilityContext context, ParamListInfo parameters, QueryEnvironment* environment,
                   DestReceiver* destination, QueryCompletion* completion) {
  // A bound command begins only as it is run. If Execute runs it, its text is the client's current one.
  if (LogsStatements() && ActivePortal != nullptr && text == ActivePortal->sourceText &&
      text != debug_query_string && context != PROCESS_UTILITY_SUBCOMMAND && ActivePortal->name[0] != 0)
    RecordBound(text, parameters);
  if (LogsStatements()) RecordPrepared(statement->utilityStmt);
  reader_log.run_command(statement, text, read_only_tree, context, parameters, environment, destination,
                         completion);
}

// So can FETCH, or a function, once the protocol has bound it to a portal with a name. That portal has a copy
// of the client's text, as does one from DECLARE, which alone asks for a fast plan.
void RecordPortal(QueryDesc* query, int flags) {
  if (LogsStatements() && ActivePortal != nullptr && ActivePortal->status == PORTAL_DEFINED &&
      query->sourceText == ActivePortal->sourceText && ActivePortal->name[0] != 0 &&
      (ActivePortal->cursorOptions & CURSOR_OPT_FAST_PLAN) == 0 && debug_query_string != nullptr &&
      strcmp(debug_query_string, query->sourceText) == 0) {
    RecordBound(query->sourceText, query->params);
  }
  reader_log.start_query(query, flags);
}

}  // namespace

void StartReaderLog(int descriptor) {
  static constexpr std::array<config_enum_entry, 4> kLevels = {
      {{"none", kLogNothing}, {"logins", kLogLogins}, {"statements", kLogStatements}, {}}};
  reader_log.sink = LogSink(descriptor);
  DefineCustomEnumVariable("pgdiode.log_readers", "What is recorded of readers' sessions.", nullptr,
                           &reader_log.level, kLogLogins, kLevels.data(), PGC_SIGHUP, GUC_NO_SHOW_ALL,
                           nullptr, nullptr, nullptr);
  DefineCustomStringVariable("pgdiode.node", "The name of this node in those records.", nullptr,
                             &reader_log.node, "", PGC_SIGHUP, GUC_NO_SHOW_ALL, nullptr, nullptr, nullptr);
  RegisterXactCallback(RecordLogin, nullptr);
  reader_log.previous_hook = std::exchange(emit_log_hook, RecordMessage);
  if (const auto before = std::exchange(ProcessUtility_hook, RecordCommand)) reader_log.run_command = before;
  if (const auto before = std::exchange(ExecutorStart_hook, RecordPortal)) reader_log.start_query = before;
}

void WriteDeferredRecords() { reader_log.sink.WriteBacklog(); }

const char* AddressOfClient() { return MyProcPort != nullptr ? MyProcPort->remote_host : "[local]"; }

void NotePersonAtHub(const char* person, const char* address) {
  reader_log.person = person;
  reader_log.address = address;
}

void LogAnswer(const char* historian, const char* role, uint64_t position, const char* outcome) {
  if (LogsStatements()) WriteRecordOrEnd({"answer", outcome, historian, role, position});
}

}  // namespace pgdiode
