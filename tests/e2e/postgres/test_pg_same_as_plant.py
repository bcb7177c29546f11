"""A mirror gives a reader the answer that the plant gives the same reader, or fails with 40001.

No test here knows the right answer. Each case is played with its readers on the plant too.
"""

import contextlib
import itertools
import subprocess

import pytest
from interleavings import REPEATABLE, columns, migrations, plans, rebuilds, running
from interleavings.player import CONFLICT, DATABASE, Player
from psycopg.conninfo import make_conninfo
from story import LOSSLESS

GROUPS = migrations.GROUPS
SHARDS = {
    "tables": lambda major: [*migrations.cases(GROUPS["tables"], major), *plans.children(), *plans.waiting()],
    "columns": lambda major: [*migrations.cases(GROUPS["columns"], major), *plans.other_statements()],
    "definitions": lambda major: [*migrations.cases(GROUPS["definitions"], major)],
    "names": lambda major: [*migrations.cases(GROUPS["names"], major)],
    "running": lambda major: [*running.definitions(), *running.call_chains()],
    "rebuilds": lambda major: [
        *rebuilds.new_files(major),
        *rebuilds.long_values(),
        *rebuilds.indexes(),
        *rebuilds.concurrent_commands(),
    ],
    "handlers": lambda major: [*rebuilds.within_handlers(SHARDS["rebuilds"](major))],
}
# A case whose statements are malformed, or whose reader lacks a right, would be the same everywhere.
FAULTS_OF_A_CASE = {"error 25001", "error 42601", "error 42501"}


@pytest.fixture
def start_player(start_lab, cleanup):
    """Returns the player, and PostgreSQL's major version."""

    def start(**options):
        h = start_lab(
            lambda h: h.primary.sql(f"CREATE DATABASE {DATABASE}"),
            diode_args=LOSSLESS,
            primary_settings={"autovacuum": "off", "wal_buffers": "4MB"},
            **options,
        ).historian
        player = cleanup.enter_context(contextlib.closing(Player(h)))
        return player, int(h.primary.value("SHOW server_version_num")) // 10000

    return start


def differences(player, case):
    (mirror,) = player.mirrors
    if case.forgets:  # A reader on the plant would keep the old rows for the mirror's too.
        (on_mirror,) = player.play(case, [mirror], [mirror])
        (on_plant,) = player.play(case, [player.plant])
    else:
        on_plant, on_mirror = player.play(case, [player.plant, mirror], [mirror])
    for number, (reader, wanted, got) in enumerate(zip(case.readers, on_plant, on_mirror, strict=True)):
        assert wanted and wanted[-1] not in FAULTS_OF_A_CASE, f"{case.name}, {reader}: {wanted}"
        failed = got[-1:] == [CONFLICT] and got[:-1] == wanted[: len(got) - 1]
        # Replay cannot wait for a reader as the plant does.
        may_fail = number in player.waited_for or case.rebuilds or case.forgets
        if got != wanted and not (failed and may_fail):
            yield f"{case.name}, {reader}: {got} for the plant's {wanted}"


@pytest.mark.parametrize("shard", SHARDS)
@pytest.mark.every_version
def test_a_live_mirror_answers_as_the_plant_does_or_has_a_reason_to_fail(start_player, shard):
    player, major = start_player()
    found = [difference for case in SHARDS[shard](major) for difference in differences(player, case)]
    assert not found, "\n".join(found)


@pytest.mark.every_version
def test_a_dump_of_a_snapshot_from_before_a_migration_is_the_plants(start_lab, cleanup):
    h = start_lab(diode_args=LOSSLESS, primary_settings={"autovacuum": "off"}).historian
    h.primary.sql(columns.TABLES)
    dsns = [make_conninfo(h.mirrors[0].dsn, port=h.primary.port), h.mirrors[0].dsn]
    # The plant's own reader keeps the rows that the mirror's will need.
    cleanup.enter_context(contextlib.closing(h.primary.connect())).execute(REPEATABLE)
    h.primary.sql("INSERT INTO meters VALUES (NULL, 3)")
    h.sync()
    snapshots = []
    for node in (h.primary, h.mirrors[0]):
        leader = cleanup.enter_context(contextlib.closing(node.connect()))
        leader.execute(REPEATABLE)
        snapshots.append(leader.execute("SELECT pg_export_snapshot()").fetchone()[0])
    for change in (
        columns.ADD,
        columns.FILL,
        "ALTER TABLE meters ADD CHECK (day = 1), ALTER day SET NOT NULL",
    ):
        h.primary.sql(change)
    h.sync()

    def rows(dsn, snapshot):
        command = [h.primary.bin_dir / "pg_dump", dsn, "--inserts", "-at", "meters", f"--snapshot={snapshot}"]
        lines = subprocess.check_output(command, text=True).splitlines()
        return [line for line in lines if line.startswith("INSERT")]

    on_plant, on_mirror = map(rows, dsns, snapshots)
    assert len(on_plant) == 3 and on_mirror == on_plant


@pytest.mark.every_version
def test_an_audit_keeps_the_catalogs_of_its_snapshot(start_player):
    """It goes on once the live mirror has the changes, as an audit mirror that did not wait would too."""
    player, major = start_player(audit_mirrors=1)
    live, audit = player.mirrors
    found = []
    for case in itertools.chain(*(migrations.audits(group, major) for group in GROUPS.values())):
        ((before, after),) = player.play(case, [audit], [live])
        if after[-1] != before[-1]:
            found.append(f"{case.name}: {after[-1]} for {before[-1]}")
    assert not found, "\n".join(found)
