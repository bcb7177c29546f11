#include "hub/fdw/options.h"

extern "C" {
#include <catalog/pg_attribute.h>
#include <catalog/pg_foreign_server.h>
#include <catalog/pg_foreign_table.h>
#include <catalog/pg_user_mapping.h>
#include <commands/defrem.h>
#include <utils/fmgroids.h>
}

namespace pgdiode::hub {
namespace {

MirrorAddress* ParseMirror(const char* conninfo) {
  PQconninfoOption* const parsed = PQconninfoParse(conninfo, nullptr);
  const char* host = nullptr;
  const char* port = nullptr;
  bool only_address = true;
  for (const PQconninfoOption* option = parsed; option != nullptr && option->keyword != nullptr; ++option) {
    if (option->val == nullptr) continue;
    only_address &= IsOneOf(option->keyword, {"hostaddr", "port"}) && *option->val != '\0' &&
                    strchr(option->val, ',') == nullptr;
    if (IsOneOf(option->keyword, {"hostaddr"})) host = pstrdup(option->val);
    if (IsOneOf(option->keyword, {"port"})) port = pstrdup(option->val);
  }
  PQconninfoFree(parsed);
  // Without hostaddr, libpq would resolve the name, and every other mirror would wait for that.
  if (host == nullptr || port == nullptr || !only_address) {
    ereport(ERROR, errcode(ERRCODE_FDW_INVALID_ATTRIBUTE_VALUE),
            errmsg("\"%s\" is not a mirror's address", conninfo), errhint("Give one hostaddr and one port."));
  }
  return New<MirrorAddress>(MirrorAddress{conninfo, psprintf("%s:%s", host, port)});
}

bool ListsMirrors(const char* name) { return IsOneOf(name, {"mirrors", "audit_mirrors"}); }

bool IsAllowed(const char* name, Oid catalog) {
  switch (catalog) {
    case ForeignServerRelationId:
      return ListsMirrors(name) ||
             IsOneOf(name, {"dbname", "key_file", "may_lack", "retired", "kept_tables"});
    case UserMappingRelationId:
      return IsOneOf(name, {"user"});
    case ForeignTableRelationId:
      return IsOneOf(name, {"schema_name", "table_name", "absent_at", "excused_at", "missing_at", "unlike_at",
                            "encodings", "order_fault", "letters_fault", "has_text_faults", "has_widened",
                            "awaits_columns", "calls", "patterns"});
    case AttributeRelationId:
      return IsOneOf(name, {"absent_at", "excused_at", "missing_at", "unshown", "has_name", "column_name",
                            "common_labels", "widened_from", "is_opaque_array", "order_fault",
                            "letters_fault", "collations"});
    default:
      return false;
  }
}

}  // namespace

List* TextList(Datum array) {
  Datum* items = nullptr;
  int count = 0;
  deconstruct_array(DatumGetArrayTypeP(array), TEXTOID, -1, false, TYPALIGN_INT, &items, nullptr, &count);
  List* texts = NIL;
  for (const Datum item : std::span(items, count)) texts = lappend(texts, TextDatumGetCString(item));
  return texts;
}

List* TextListOf(const char* literal) {
  return TextList(OidInputFunctionCall(F_ARRAY_IN, pstrdup(literal), TEXTOID, -1));
}

const char* TextOption(const List* options, const char* name) {
  for (DefElem* option : Each<DefElem>(options)) {
    if (strcmp(option->defname, name) == 0) return defGetString(option);
  }
  return nullptr;
}

List* ListOption(const List* options, const char* name) {
  const char* const literal = TextOption(options, name);
  return literal == nullptr ? NIL : TextListOf(literal);
}

List* MirrorsOption(const List* options, const char* name) {
  List* mirrors = NIL;
  for (const char* conninfo : Each<char>(ListOption(options, name)))
    mirrors = lappend(mirrors, ParseMirror(conninfo));
  return mirrors;
}

void ValidateOptions(const List* options, Oid catalog) {
  for (const DefElem* option : Each<DefElem>(options)) {
    const char* const name = option->defname;
    if (!IsAllowed(name, catalog))
      ereport(ERROR, errcode(ERRCODE_FDW_INVALID_OPTION_NAME), errmsg("invalid option \"%s\"", name));
    if (ListsMirrors(name)) MirrorsOption(options, name);
    if (IsOneOf(name, {"absent_at", "encodings", "common_labels", "widened_from"})) ListOption(options, name);
  }
  const char* const user = TextOption(options, "user");
  if (catalog == UserMappingRelationId && user != nullptr &&
      *user == '\0')  // Without it, it maps to no role.
    ereport(ERROR, errcode(ERRCODE_FDW_OPTION_NAME_NOT_FOUND), errmsg("the option \"user\" is empty"));
}

}  // namespace pgdiode::hub
