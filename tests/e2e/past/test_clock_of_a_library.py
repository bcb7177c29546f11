"""A library of the plant's reads the restored moment's clock, though its hooks run before pgdiode's."""

from postgres.plant_extras import compile_library
from restore_tools import KEEPS_PAST, restore, wait_until_kept
from small_labs import FOR_READERS, bring_up
from story import commit

# As TimescaleDB's does, it is loaded in each session, and reads the clock as the planner begins.
SOURCE = """
#include "postgres.h"
#include "access/xact.h"
#include "fmgr.h"
#include "optimizer/planner.h"
#include "utils/timestamp.h"
PG_MODULE_MAGIC;
static planner_hook_type before;
static TimestampTz planned;
static PlannedStmt *plan(Query *query, const char *text, int options, ParamListInfo parameters) {
  planned = GetCurrentTransactionStartTimestamp();
  return (before ? before : standard_planner)(query, text, options, parameters);
}
void _PG_init(void) { before = planner_hook; planner_hook = plan; }
PG_FUNCTION_INFO_V1(planned_at);
Datum planned_at(PG_FUNCTION_ARGS) { PG_RETURN_TIMESTAMPTZ(planned); }
"""


def test_a_planners_hook_reads_the_moment_in_every_transaction(new_lab, monkeypatch):
    lab = new_lab(FOR_READERS, config=KEEPS_PAST)
    h = lab.historian
    compile_library(h.primary, "planned", SOURCE)
    library = h.primary.home / "planned.so"
    h.primary.sql(f"CREATE FUNCTION planned_at() RETURNS timestamptz LANGUAGE C AS '{library}'")
    bring_up(lab)
    commit(h)
    moment = wait_until_kept(h)
    monkeypatch.setenv("LD_LIBRARY_PATH", str(h.primary.home))  # A server may read the libraries there.
    with restore(h, moment) as past, past.operator.connect() as session:
        session.execute("SELECT planned_at()")
        session.execute("SET plan_cache_mode = force_custom_plan")
        seen = [
            session.execute("SELECT planned_at() WHERE %s", [True], prepare=True).fetchone()[0]
            for _ in range(3)
        ]
        with session.transaction(force_rollback=True):
            seen.append(session.execute("SELECT planned_at()").fetchone()[0])
        seen.append(session.execute("SELECT planned_at()").fetchone()[0])
    assert seen == [moment] * 5
