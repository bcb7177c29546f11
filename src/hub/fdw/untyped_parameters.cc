#include "hub/fdw/untyped_parameters.h"

extern "C" {
#include <common/hashfn.h>
#include <mb/pg_wchar.h>
#include <port/pg_bswap.h>
#include <tcop/pquery.h>
#include <tcop/tcopprot.h>
#include <utils/guc_tables.h>
#include <utils/hsearch.h>
}

static_assert(PG_MAJORVERSION_NUM <= 19, "check that a Parse message's text is still analysed in its place");

namespace pgdiode::hub {
namespace {

// A domain's check can change it while a statement is analysed.
bool TransactionHasSetEncoding() {
#if PG_VERSION_NUM >= 160000
  return find_option("client_encoding", false, false, ERROR)->stack != nullptr;
#else
  for (const config_generic* setting : std::span(get_guc_variables(), GetNumConfigOptions())) {
    if (setting->stack != nullptr && strcmp(setting->name, "client_encoding") == 0) return true;
  }
  return false;
#endif
}

// Whether the text lies within a Parse message, as it does unless pq_getmsgstring() has converted it.
// Only PREPARE and EXPLAIN (GENERIC_PLAN) have such parameters too.
bool IsInParseMessage(const char* text, const Query& statement) {
  if (statement.utilityStmt != nullptr && IsA(statement.utilityStmt, ExplainStmt)) {
    for (const DefElem* option : Each<DefElem>(As<ExplainStmt>(statement.utilityStmt)->options)) {
      if (strcmp(option->defname, "generic_plan") == 0) return false;
    }
  }
  const int clients = pg_get_client_encoding();
  const int hubs = GetDatabaseEncoding();
  return text == debug_query_string && ActivePortal == nullptr &&
         (clients == hubs || clients == PG_SQL_ASCII || hubs == PG_SQL_ASCII) && !TransactionHasSetEncoding();
}

// PostgreSQL overwrites its copy of the declared types. In the message, they follow the text and their count.
bool MessageDeclares(const char* rest, int number) {
  uint16 count = 0;
  memcpy(&count, rest, sizeof count);
  Oid type = InvalidOid;
  if (number <= pg_ntoh16(count))
    memcpy(&type, rest + sizeof count + (number - 1) * sizeof type, sizeof type);
  return OidIsValid(type) && pg_ntoh32(type) != UNKNOWNOID;
}

// How many parameters' types the running PREPARE declares, or 0 if none is running.
int TypesThatPrepareDeclares() {
  if (ActivePortal == nullptr || ActivePortal->stmts == NIL) return 0;
  Node* const command = As<PlannedStmt>(linitial(ActivePortal->stmts))->utilityStmt;
  return command != nullptr && IsA(command, PrepareStmt) ? list_length(As<PrepareStmt>(command)->argtypes)
                                                         : 0;
}

// Hashes of a text and a parameter's place in it. A prepared statement is analysed again with the types that
// it has taken, whenever its tables may have changed.
HTAB* untyped_parameters = nullptr;

}  // namespace

UntypedParameters::UntypedParameters(const ParseState& parser, const Query& statement)
    : is_first_analysis_(parser.p_coerce_param_hook != nullptr) {
  const char* const text = parser.p_sourcetext;
  const auto length = static_cast<int>(strlen(text));
  hash_of_text_ = hash_bytes_extended(reinterpret_cast<const unsigned char*>(text), length, 0);
  if (is_first_analysis_ && IsInParseMessage(text, statement)) declared_ = text + length + 1;
}

bool UntypedParameters::MayInclude(const Param& parameter) const {
  const int number = parameter.paramid;
  const uint64 key = hash_of_text_ + parameter.location;
  if (!is_first_analysis_)
    return untyped_parameters != nullptr &&
           hash_search(untyped_parameters, &key, HASH_FIND, nullptr) != nullptr;
  if (declared_ != nullptr ? MessageDeclares(declared_, number) : number <= TypesThatPrepareDeclares())
    return false;
  if (untyped_parameters == nullptr) {
    HASHCTL sizes{.keysize = sizeof key, .entrysize = sizeof key};
    untyped_parameters = hash_create("untyped parameters", 16, &sizes, HASH_ELEM | HASH_BLOBS);
  }
  hash_search(untyped_parameters, &key, HASH_ENTER, nullptr);
  return true;
}

}  // namespace pgdiode::hub
