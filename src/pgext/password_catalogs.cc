#include "pgext/password_catalogs.h"

#include <algorithm>
#include <array>

namespace pgdiode {
namespace {

struct PasswordColumn {
  Oid catalog;
  AttrNumber column;
};

// As in access/catalog.cc. The view pg_stats shows samples of the columns that its reader may read.
constexpr std::array<PasswordColumn, 4> kPasswordColumns = {
    {{AuthIdRelationId, Anum_pg_authid_rolpassword},
     {StatisticRelationId, Anum_pg_statistic_stavalues1},
     {UserMappingRelationId, Anum_pg_user_mapping_umoptions},
     {SubscriptionRelationId, Anum_pg_subscription_subconninfo}}};

bool ReadsPasswordCatalog(List* range_table) {
  for (int index = 0; index < list_length(range_table); ++index) {
    const Oid relation = list_nth_node(RangeTblEntry, range_table, index)->relid;
    if (std::ranges::count(kPasswordColumns, relation, &PasswordColumn::catalog) > 0) return true;
  }
  return false;
}

bool RoleMayRead(const PasswordColumn& passwords) {
  const Oid role = GetOuterUserId();
  return pg_class_aclcheck(passwords.catalog, role, ACL_SELECT) == ACLCHECK_OK ||
         pg_attribute_aclcheck(passwords.catalog, passwords.column, role, ACL_SELECT) == ACLCHECK_OK;
}

}  // namespace

void EndIfPasswordsAreGranted(List* range_table) {
  if (!IsReader() || !ReadsPasswordCatalog(range_table)) return;
  const Oid pg_shadow = get_relname_relid("pg_shadow", PG_CATALOG_NAMESPACE);
  if (std::ranges::none_of(kPasswordColumns, RoleMayRead) &&
      (pg_shadow == InvalidOid || !RoleMayRead({pg_shadow, get_attnum(pg_shadow, "passwd")})))
    return;
  // The code is the same as when the gate ends a session.
  ereport(FATAL, errcode(ERRCODE_ADMIN_SHUTDOWN),
          errmsg_internal("terminating connection because this role may now read passwords"),
          errdetail_internal("The warnings in the mirror's status name the grant."));
}

}  // namespace pgdiode
