#include "hub/fdw/allowed_commands.h"

#include <algorithm>

extern "C" {
#include <tcop/utility.h>
}

namespace pgdiode::hub {
namespace {

// These change nothing but the session.
constexpr std::array kOfSession = {
    T_TransactionStmt, T_VariableSetStmt, T_VariableShowStmt, T_DiscardStmt, T_ConstraintsSetStmt,
    T_PrepareStmt,     T_ExecuteStmt,     T_DeallocateStmt,   T_ExplainStmt, T_DeclareCursorStmt,
    T_FetchStmt,       T_ClosePortalStmt, T_CopyStmt,         T_DoStmt,      T_CallStmt,
    T_LockStmt,        T_ListenStmt,      T_UnlistenStmt,     T_NotifyStmt};

// For these, PostgreSQL demands a schema in which the user may create, or an object that they own. So a
// person can apply them only to temporary objects.
constexpr std::array kOfOwnObjects = {
    T_CreateStmt,         T_CreateTableAsStmt, T_ViewStmt,         T_IndexStmt,         T_CreateSeqStmt,
    T_AlterSeqStmt,       T_AlterTableStmt,    T_TruncateStmt,     T_DropStmt,          T_RenameStmt,
    T_CommentStmt,        T_GrantStmt,         T_VacuumStmt,       T_ClusterStmt,       T_ReindexStmt,
    T_CreateFunctionStmt, T_AlterFunctionStmt, T_DefineStmt,       T_CompositeTypeStmt, T_CreateEnumStmt,
    T_AlterEnumStmt,      T_CreateRangeStmt,   T_CreateDomainStmt, T_AlterDomainStmt,   T_CreateCastStmt,
    T_CreateTrigStmt,     T_RuleStmt,          T_CreatePolicyStmt, T_AlterPolicyStmt,   T_CreateStatsStmt,
    T_AlterOwnerStmt};

// The operator's SQL files make objects that last, in the hub's own session. But roles are not theirs either.
constexpr std::array kOfRoles = {T_AlterRoleStmt, T_AlterRoleSetStmt, T_DropOwnedStmt, T_ReassignOwnedStmt};

bool IsAllowed(NodeTag tag) {
  const auto is_in = [&](const auto& tags) { return std::ranges::count(tags, tag) > 0; };
  if (is_in(kOfSession) || is_in(kOfOwnObjects) || superuser()) return true;
  return superuser_arg(GetAuthenticatedUserId()) && !is_in(kOfRoles);
}

}  // namespace

void RequireAllowedCommand(const Node& command) {
  if (IsAllowed(command.type)) return;
  if (command.type == T_AlterRoleStmt) {
    ereport(ERROR, errcode(ERRCODE_INSUFFICIENT_PRIVILEGE),
            errmsg("a hub takes roles and passwords only from its configuration"),
            errhint("Run \"pgdiode password\", and give its line to the hub's operator."));
  }
  if (command.type == T_AlterRoleSetStmt) {
    ereport(ERROR, errcode(ERRCODE_INSUFFICIENT_PRIVILEGE),
            errmsg("a hub keeps no settings of a person's own"),
            errhint("Use SET or the connection's options, or ask the hub's operator to configure it."));
  }
  ereport(
      ERROR, errcode(ERRCODE_INSUFFICIENT_PRIVILEGE),
      errmsg("permission denied: a hub does not allow %s", CreateCommandName(const_cast<Node*>(&command))),
      errhint("A person can write only temporary objects there."));
}

}  // namespace pgdiode::hub
