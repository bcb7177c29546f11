#include "pgext/history/definition.h"

#include <algorithm>
#include <string_view>

extern "C" {
#include <catalog/pg_enum.h>
#include <catalog/pg_inherits.h>
#include <rewrite/rewriteHandler.h>
#include <utils/array.h>
#include <utils/catcache.h>
#include <utils/rel.h>
#include <utils/typcache.h>
}

namespace pgdiode::kept {
namespace {

// Visits the type and all within it, without their domains.
void VisitTypes(Oid type, const auto& visit) {
  check_stack_depth();
  visit(type = getBaseType(type));
  for (const Oid inner : {get_element_type(type), get_range_subtype(type), get_multirange_range(type)}) {
    if (inner != InvalidOid) VisitTypes(inner, visit);
  }
  if (get_typtype(type) != TYPTYPE_COMPOSITE) return;
  TupleDesc fields = lookup_rowtype_tupdesc_copy(type, -1);
  for (int i = 0; i < fields->natts; ++i) {
    if (!TupleDescAttr(fields, i)->attisdropped) VisitTypes(TupleDescAttr(fields, i)->atttypid, visit);
  }
}

void AppendWord(StringInfo text, const NameData& name) {
  appendStringInfoChar(text, ' ');
  for (const unsigned char byte : std::string_view(NameStr(name)))
    appendStringInfo(text, byte > ' ' && byte < 0x7f && byte != '%' ? "%c" : "%%%02x", byte);
}

void AppendLabels(StringInfo text, Oid type) {
  CatCList* const labels = SearchSysCacheList1(ENUMTYPOIDNAME, ObjectIdGetDatum(type));
  const auto rows = Allocate<const FormData_pg_enum*>(labels->n_members);
  for (size_t i = 0; i < rows.size(); ++i)
    rows[i] = As<FormData_pg_enum>(GETSTRUCT(&labels->members[i]->tuple));
  std::ranges::sort(rows, {}, &FormData_pg_enum::oid);
  for (const FormData_pg_enum* row : rows) {
    appendStringInfo(text, "label %u", row->oid);
    AppendWord(text, row->enumlabel);
    appendStringInfoChar(text, '\n');
  }
  ReleaseSysCacheList(labels);
}

void AppendFields(StringInfo text, Oid type) {
  TupleDesc fields = lookup_rowtype_tupdesc_copy(type, -1);
  StringInfo names = makeStringInfo();
  appendStringInfo(text, "fields %u", type);
  for (int i = 0; i < fields->natts; ++i) {
    if (TupleDescAttr(fields, i)->attisdropped) continue;
    appendStringInfo(text, " %d", i + 1);
    AppendWord(names, TupleDescAttr(fields, i)->attname);
  }
  appendStringInfo(text, "\nnames%s\n", names->data);
}

// Whether `today` lacks one of the lines of `before` that begin so.
bool LacksLine(std::string_view before, std::string_view today, std::string_view kind) {
  const char* const lines = psprintf("\n%s", pnstrdup(today.data(), today.size()));
  for (size_t end = 0; (end = before.find('\n')) != std::string_view::npos; before.remove_prefix(end + 1)) {
    if (before.starts_with(kind) &&
        strstr(lines, psprintf("\n%s", pnstrdup(before.data(), end + 1))) == nullptr)
      return true;
  }
  return false;
}

}  // namespace

const char* DefinitionOf(Oid table, AttrNumber column) {
  StringInfo text = makeStringInfo();
  const Oid base = getBaseType(get_atttype(table, column));
  // These two take each other's values as they are.
  appendStringInfo(text, "type %u\n", base == VARCHAROID ? TEXTOID : base);
  if (base >= FirstNormalObjectId) {
    VisitTypes(base, [&](Oid type) {
      if (get_typtype(type) == TYPTYPE_ENUM) AppendLabels(text, type);
      if (get_typtype(type) == TYPTYPE_COMPOSITE) AppendFields(text, type);
    });
  }
  if (get_attgenerated(table, column) != 0) {
    Relation relation = table_open(table, AccessShareLock);
    // A widening puts another cast around it.
    const std::string_view formula =
        nodeToString(strip_implicit_coercions(build_column_default(relation, column)));
    table_close(relation, NoLock);
    appendStringInfo(
        text, "formula " UINT64_FORMAT "\n",
        hash_bytes_extended(As<unsigned char>(formula.data()), static_cast<int>(formula.size()), 0));
  }
  return text->data;
}

Redefinition CompareDefinitions(const char* before, const char* today, bool unbroken) {
  if (strcmp(before, today) == 0) return Redefinition::kNone;
  const auto lacks = [&](std::string_view kind) { return LacksLine(before, today, kind); };
  // DROP EXPRESSION changes no value.
  const bool other_formula = lacks("formula") && strstr(today, "\nformula") != nullptr;
  const bool same_type = !lacks("type");
  if (same_type && !lacks("label") && !lacks("fields") && !other_formula && (unbroken || !lacks("names")))
    return Redefinition::kNone;
  const bool other_meaning = unbroken && (same_type || other_formula);
  return other_meaning || lacks("names") ? Redefinition::kOtherMeaning : Redefinition::kOtherType;
}

NullableDatum MissingValueOf(Oid table, AttrNumber column) {
  const char* const name = get_attname(table, column, false);
  const List* const members = find_all_inheritors(table, NoLock, nullptr);
  NullableDatum missing{0, true};
  for (int i = 0; i < list_length(members) && missing.isnull; ++i) {
    HeapTuple row = SearchSysCacheCopyAttName(list_nth_oid(members, i), name);
    const auto* const own = row == nullptr ? nullptr : As<FormData_pg_attribute>(GETSTRUCT(row));
    if (own == nullptr || !own->atthasmissing) continue;
    const Datum array = SysCacheGetAttr(ATTNUM, row, Anum_pg_attribute_attmissingval, &missing.isnull);
    int first = 1;
    if (!missing.isnull)
      missing.value =
          array_get_element(array, 1, &first, -1, own->attlen, own->attbyval, own->attalign, &missing.isnull);
  }
  return missing;
}

bool HasTypeWithin(Oid type, Oid wanted) {
  bool found = false;
  VisitTypes(type, [&](Oid each) { found |= each == wanted; });
  return found;
}

}  // namespace pgdiode::kept
