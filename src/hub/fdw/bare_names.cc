#include "hub/fdw/bare_names.h"

#include "hub/fdw/inlined_body.h"
#include "hub/fdw/options.h"

extern "C" {
#include <catalog/namespace.h>
#include <catalog/pg_class.h>
#include <foreign/foreign.h>
#include <parser/scanner.h>
}

namespace pgdiode::hub {
namespace {

// Names that stand where a table's may, with no schema. A query's tree does not tell, so this goes by texts.
class BareNames {
 public:
  // Without a text, the names were found when a function was made, which for a temporary one was in this
  // session.
  void AddFrom(const char* text) {
    if (text != nullptr && *text != '\0') return Scan(text);
    Oid temporary = InvalidOid;
    Oid toast = InvalidOid;
    GetTempNamespaceState(&temporary, &toast);
    may_be_any_ |= OidIsValid(temporary);
  }
  void AddAll() { may_be_any_ = true; }
  bool MayHave(const char* name) const { return may_be_any_ || IsOneOf(name, names_); }

 private:
  // scanner.h promises these numbers.
  static constexpr int kName = 258;
  static constexpr int kEscapedName = 259;
  static constexpr int kLastOperator = 274;

  void Scan(const char* text) {
    // Where such a string ends depends on a setting that may have changed since the text was parsed.
    if (strstr(text, R"(\')") != nullptr) return AddAll();
    core_yy_extra_type state;
    core_yyscan_t scanner = scanner_init(text, &state, &ScanKeywords, ScanKeywordTokens);
#if PG_VERSION_NUM < 190000
    state.standard_conforming_strings = true;
#endif
    const char* candidate = nullptr;
    bool table_may_follow = false;
    for (int token = -1; token != 0;) {
      core_YYSTYPE value;
      YYLTYPE place = 0;
      token = core_yylex(&value, &place, scanner);
      if (candidate != nullptr && token != '.') names_ = lappend(names_, pstrdup(candidate));
      const char* const keyword = token > kLastOperator ? value.keyword : nullptr;
      const char* const word = token == kName ? value.str : keyword;
      candidate = table_may_follow ? word : nullptr;
      may_be_any_ |= token == kEscapedName;
      table_may_follow = token == ',' || token == '(' ||
                         (keyword != nullptr && IsOneOf(keyword, {"from", "join", "only", "table", "using"}));
    }
    scanner_finish(scanner);
  }

  List* names_ = NIL;
  bool may_be_any_ = false;
};

// A text may have many statements.
const char* OwnPart(const Query& query, const char* text) {
  if (text == nullptr || query.stmt_location < 0) return text;
  text += strnlen(text, query.stmt_location);
  return query.stmt_len > 0 ? pnstrdup(text, query.stmt_len) : text;
}

}  // namespace

List* TablesWithBareNames(Query* query, const char* text, const List* tables) {
  BareNames names;
  names.AddFrom(OwnPart(*query, text));
  VisitQuery(query, [&](Node* node, const QueryScope& scope) {
    if (IsA(node, Query) && OidIsValid(scope.function)) names.AddFrom(SourceOf(scope.function));
    if (!IsA(node, RangeTblEntry)) return;
    const Oid relation = As<RangeTblEntry>(node)->relid;
    if (get_rel_relkind(relation) == RELKIND_VIEW && isTempNamespace(get_rel_namespace(relation)))
      names.AddAll();
  });
  List* found = NIL;
  for (int i = 0; i < list_length(tables); ++i) {
    const Oid table = list_nth_oid(tables, i);
    const char* const name = TextOption(GetForeignTable(table)->options, "table_name");
    if (name != nullptr && names.MayHave(name)) found = lappend_oid(found, table);
  }
  return found;
}

}  // namespace pgdiode::hub
