"""The mirror's extension shares the standby with the plant's own libraries."""

import subprocess
import urllib.request
from pathlib import Path

import psycopg
import pytest
from kits.standbys import LOOKS_AHEAD
from plant_tools import PATIENCE

from lab.build import CHECKOUT

pytestmark = pytest.mark.three_versions

# As Citus, it must be the first to take these hooks, and calls none before it.
FIRST = """
static int queries;
static void Start(QueryDesc *query, int flags) { queries++; standard_ExecutorStart(query, flags); }
PGDLLEXPORT void _PG_init(void) {
  if (ExecutorStart_hook || ExecutorRun_hook || ProcessUtility_hook) elog(ERROR, "zeta must be loaded first");
  DefineCustomIntVariable("zeta.queries", "", 0, &queries, 0, 0, 1000000, PGC_INTERNAL, 0, 0, 0, 0);
  ExecutorStart_hook = Start;
}
"""
# As pg_stat_kcache, it needs a setting of the library before it.
SECOND = """
static bool loaded = true;
PGDLLEXPORT void _PG_init(void) {
  GetConfigOption("zeta.queries", false, false);
  DefineCustomBoolVariable("alpha.loaded", "", 0, &loaded, true, PGC_INTERNAL, 0, 0, 0, 0);
}
"""
FAILS_ON_A_STANDBY = """
PGDLLEXPORT void _PG_init(void) { if (access("standby.signal", F_OK) == 0) elog(ERROR, "not here"); }
"""
REPLAYS_BTREES = """
static void (*stock)(XLogReaderState *);
static void Redo(XLogReaderState *reader) { stock(reader); }
PGDLLEXPORT void _PG_init(void) {
  stock = RmgrTable[RM_BTREE_ID].rm_redo;
  RmgrTable[RM_BTREE_ID].rm_redo = Redo;
}
"""


@pytest.mark.every_version
def test_the_plants_libraries_load_first_and_in_order_and_one_that_fails_is_left_out(start_with):
    h = start_with(zeta=FIRST, broken=FAILS_ON_A_STANDBY, alpha=SECOND)
    mirror = h.mirrors[0]
    assert mirror.value("SHOW alpha.loaded") == "on"
    h.primary.sql("INSERT INTO ticks (era) VALUES ('one')")
    h.sync(PATIENCE)
    with mirror.connect() as report:
        before = int(report.execute("SHOW zeta.queries").fetchone()[0])
        report.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
        assert int(report.execute("SHOW zeta.queries").fetchone()[0]) == before + 1
        # The mirror's own hooks still run.
        h.primary.sql("TRUNCATE ticks")
        h.sync(PATIENCE)
        with pytest.raises(psycopg.errors.SerializationFailure, match="The plant has rebuilt"):
            report.execute("TABLE ticks")


def test_many_missing_libraries_are_not_taken_for_damage_to_the_database(start_with):
    """The standby fails once for each, with the words that it has for a lost file of its own."""
    h = start_with(one=None, two=None, three=None, four=None, five=None)
    mirror = h.mirrors[0]
    h.primary.sql("INSERT INTO ticks (era) VALUES ('one')")
    h.sync(PATIENCE)
    assert mirror.value("SELECT count(*) FROM ticks") == 1
    assert "cannot be trusted" not in mirror.log() and "halted" not in mirror.log()
    assert 'could not access file "five"' in mirror.log()


def test_a_mirror_without_fast_replay_warns_and_shows_it_in_a_metric(start_with, request):
    if "pg14" in request.node.name:
        pytest.skip("PostgreSQL 14 never has fast replay")
    h = start_with(trees=REPLAYS_BTREES)
    mirror = h.mirrors[0]
    h.primary.sql("INSERT INTO ticks (era) VALUES ('one')")
    h.sync(PATIENCE)
    warning = "fast replay is off, so replay is two to three times slower, because another library"
    mirror.wait_until(lambda status: warning in " ".join(status["warnings"]), "warn", PATIENCE)
    assert warning in mirror.log() and LOOKS_AHEAD not in mirror.log()
    metrics = urllib.request.urlopen(mirror.status_url.replace("/status", "/metrics")).read().decode()
    assert [line[-2:] for line in metrics.splitlines() if line.startswith("pgdiode_fast_replay")] == [" 0"]


def test_it_notices_a_server_whose_structures_differ_from_its_headers(create_lab, request):
    """As after a minor release that adds a field. One structure is fast replay's, and one is essential."""
    if "pg14" in request.node.name:
        pytest.skip("PostgreSQL 14 never has fast replay")
    primary = create_lab(baseline=True, mirrors=0).historian.primary
    headers = Path(primary.value("SELECT setting FROM pg_config WHERE name = 'INCLUDEDIR-SERVER'"))
    changed = primary.home / "headers"
    for name, before in [
        ("access/xlogreader.h", "} DecodedBkpBlock;"),
        ("storage/buf_internals.h", "} BufferTag;"),
    ]:
        (changed / name).parent.mkdir(parents=True)
        (changed / name).write_text((headers / name).read_text().replace(before, f"long added; {before}"))
    (changed / "xlocale.h").write_text("#include <locale.h>")
    patterns = "pgext/*.cc", "pgext/history/*.cc", "pgext/replay/*.cc"
    sources = [path for pattern in patterns for path in sorted(CHECKOUT.glob(f"src/{pattern}"))]
    library = primary.home / "misfit.so"
    includes = [f"-I{path}" for path in (CHECKOUT / "src", changed, headers)]
    options = ["-std=c++20", "-w", "-fno-exceptions", "-shared", "-fPIC", "-xc++", "-", "-o", library]
    wrapped = "crc32_z", "ZSTD_getFrameContentSize", "ZSTD_decompressDCtx"
    options += [CHECKOUT / "src/lake/parquet/decoder.cc", *(f"-Wl,--wrap={name}" for name in wrapped)]
    whole = "".join(f'#include "{path}"\n' for path in sources)
    subprocess.run(["c++", *includes, *options], input=whole, text=True, check=True)

    primary.stop()
    server = [
        primary.bin_dir / "postgres",
        "-D",
        primary.home / "data",
        f"--shared_preload_libraries={library}",
    ]
    shim = primary.site.program("pgdiode-shim.so")
    said = primary.site.run(["timeout", str(PATIENCE), "env", f"LD_PRELOAD={shim}", *server], False).stderr
    if "pg19" in request.node.name:  # There the first is essential too.
        assert "FATAL:  pgdiode's extension does not fit this server's WAL reader" in said
        return
    assert "fast replay is off, because this server's WAL reader differs" in said
    assert "FATAL:  pgdiode's extension does not fit this server's buffer headers" in said


def test_only_an_audit_mirror_compiles_queries(start_lab):
    h = start_lab(audit_mirrors=1).historian
    live, audit = h.mirrors
    if not h.primary.value("SELECT pg_jit_available()"):
        pytest.skip("this PostgreSQL has no JIT")
    for mirror, compiles in [(live, False), (audit, True)]:
        with mirror.connect() as session:
            session.execute("SET jit = on; SET jit_above_cost = 0")
            ((plan,),) = session.execute(
                "EXPLAIN (ANALYZE, FORMAT JSON) SELECT sum(id) FROM ticks"
            ).fetchone()
            assert ("JIT" in plan) == compiles
