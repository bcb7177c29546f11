#include "hub/fdw/historians.h"

#include <algorithm>

extern "C" {
#include <access/genam.h>
#include <access/table.h>
#include <catalog/pg_foreign_server.h>
#include <catalog/pg_user_mapping.h>
#include <foreign/foreign.h>
#include <utils/acl.h>
#include <utils/inval.h>
}

namespace pgdiode::hub {
namespace {

constexpr const char* kWrapperName = "pgdiode";
// The foreign tables' server. Its options and user mappings are the defaults of every historian.
constexpr const char* kFleetServerName = "all historians";

List* every_historian = NIL;  // Including those whose servers have been dropped.
List* configured_historians = NIL;
MemoryContext configuration_memory = nullptr;
Oid configured_for = InvalidOid;  // The session's user when the configuration was read.
bool configuration_changed = false;

// Copies of the fixed part of each row.
template <typename Form>
List* CatalogRows(Oid catalog) {
  Relation relation = table_open(catalog, AccessShareLock);
  SysScanDesc scan = systable_beginscan(relation, InvalidOid, false, nullptr, 0, nullptr);
  List* rows = NIL;
  while (HeapTuple row = systable_getnext(scan))
    rows = lappend(rows, memcpy(New<Form>(), GETSTRUCT(row), sizeof(Form)));
  systable_endscan(scan);
  table_close(relation, AccessShareLock);
  return rows;
}

using Mapping = FormData_pg_user_mapping;

// A person's own mapping comes first, then those of groups by name, and then that of PUBLIC.
bool Precedes(Oid role, Oid other, Oid person) {
  if (role == person || !OidIsValid(other)) return true;
  if (other == person || !OidIsValid(role)) return false;
  return strcmp(GetUserNameFromId(role, false), GetUserNameFromId(other, false)) <= 0;
}

// The first of `server`'s mappings that applies to `person`, unless `best`, which may be null, comes before
// it.
const Mapping* BestMapping(const List* mappings, Oid server, Oid person, const Mapping* best) {
  for (const Mapping* mapping : Each<Mapping>(mappings)) {
    if (mapping->umserver != server) continue;
    if (OidIsValid(mapping->umuser) && !is_member_of_role_nosuper(person, mapping->umuser)) continue;
    if (best == nullptr || Precedes(mapping->umuser, best->umuser, person)) best = mapping;
  }
  return best;
}

Historian* HistorianNamed(const char* name) {
  for (Historian* historian : Each<Historian>(every_historian)) {
    if (strcmp(historian->name, name) == 0) return historian;
  }
  MemoryContext caller = MemoryContextSwitchTo(TopMemoryContext);
  auto* const historian = New<Historian>();
  historian->name = pstrdup(name);
  historian->name_as_text = CStringGetTextDatum(name);
  every_historian = lappend(every_historian, historian);
  MemoryContextSwitchTo(caller);
  return historian;
}

void ReadConfiguration(Oid person) {
  for (Historian* historian : Each<Historian>(every_historian)) {
    historian->mirrors = historian->audit_mirrors = NIL;
    historian->login = {};
    historian->is_listed = false;
  }
  configured_historians = NIL;
  MemoryContextReset(configuration_memory);
  MemoryContext caller = MemoryContextSwitchTo(configuration_memory);

  const Oid wrapper = get_foreign_data_wrapper_oid(kWrapperName, false);
  const ForeignServer* const fleet = GetForeignServerByName(kFleetServerName, false);
  const List* const mappings = CatalogRows<Mapping>(UserMappingRelationId);
  const Mapping* const default_mapping = BestMapping(mappings, fleet->serverid, person, nullptr);
  for (const auto* row :
       Each<FormData_pg_foreign_server>(CatalogRows<FormData_pg_foreign_server>(ForeignServerRelationId))) {
    if (row->srvfdw != wrapper || row->oid == fleet->serverid) continue;
    const ForeignServer* const server = GetForeignServer(row->oid);
    Historian* const historian = HistorianNamed(server->servername);
    configured_historians = lappend(configured_historians, historian);
    historian->is_listed = true;
    historian->mirrors = MirrorsOption(server->options, "mirrors");
    historian->audit_mirrors = MirrorsOption(server->options, "audit_mirrors");
    const Mapping* const best = BestMapping(mappings, server->serverid, person, default_mapping);
    if (best == nullptr) continue;
    const List* const options = list_concat_copy(server->options, fleet->options);
    const auto option = [&](const char* name) {
      const char* const value = TextOption(options, name);
      return value != nullptr ? value : "";
    };
    historian->login = {TextOption(GetUserMapping(best->umuser, best->umserver)->options, "user"),
                        option("dbname"), option("key_file")};
  }
  list_sort(configured_historians, [](const ListCell* a, const ListCell* b) {
    return strcmp(As<Historian>(a->ptr_value)->name, As<Historian>(b->ptr_value)->name);
  });
  MemoryContextSwitchTo(caller);
}

}  // namespace

std::span<Historian*> Historians() {
  if (configuration_memory == nullptr) {
    configuration_memory = NewMemoryContext(TopMemoryContext, "pgdiode historians");
    for (const auto cache : {FOREIGNSERVEROID, USERMAPPINGOID, AUTHMEMROLEMEM, AUTHOID})
      CacheRegisterSyscacheCallback(
          cache, [](Datum, auto, uint32) { configuration_changed = true; }, 0);
  }
  AcceptInvalidationMessages();  // A changed mapping counts even within a transaction.
  // The session's user, so that neither a view's owner nor a function's lends anybody their rights.
  const Oid person = GetSessionUserId();
  while (configuration_changed || configured_for != person) {
    configuration_changed = false;
    configured_for = InvalidOid;  // In case of an error.
    ReadConfiguration(person);
    configured_for = person;
  }
  const auto historians = NewArray<Historian*>(list_length(configured_historians));
  size_t count = 0;
  for (Historian* historian : Each<Historian>(configured_historians)) historians[count++] = historian;
  return historians;
}

int PlaceOfHistorian(Datum name, std::span<Historian*> historians) {
  char* const wanted = TextDatumGetCString(name);
  void* const found = bsearch(
      wanted, historians.data(), historians.size(), sizeof(void*), [](const void* text, const void* item) {
        return strcmp(static_cast<const char*>(text), (*static_cast<Historian* const*>(item))->name);
      });
  pfree(wanted);
  return found == nullptr ? -1 : static_cast<int>(As<Historian*>(found) - historians.data());
}

const char* FleetOption(const char* name) {
  return TextOption(GetForeignServerByName(kFleetServerName, false)->options, name);
}

bool IsOrWasHistorian(const char* name) {
  const auto is_named = [&](const Historian* historian) { return strcmp(historian->name, name) == 0; };
  return std::ranges::any_of(Historians(), is_named) ||
         IsOneOf(name, ListOption(GetForeignServerByName(kFleetServerName, false)->options, "retired"));
}

}  // namespace pgdiode::hub
