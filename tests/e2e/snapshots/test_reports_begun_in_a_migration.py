"""A report shows a state that the plant has committed, or fails. A primary can miss these rows too."""

import subprocess

import pytest
from kits.audits import TABLES, let_replay, start
from verdict import promise

from lab import wait_for


@pytest.mark.parametrize(
    "command",
    [
        pytest.param("ALTER TABLE meters ALTER id TYPE bigint", id="rewritten"),
        pytest.param("TRUNCATE meters; INSERT INTO meters SELECT generate_series(1, 20000)", id="reloaded"),
        pytest.param("ALTER TABLE meters ADD note int", id="altered"),
    ],
)
def test_a_dump_that_begins_during_a_migration_has_the_rows_or_fails(start_lab, command):
    h, mirror = start(start_lab, TABLES, "audit")
    pg_dump = [h.primary.bin_dir / "pg_dump", mirror.dsn, "--data-only", "--table=meters"]
    with h.primary.connect() as migration:
        migration.execute(f"BEGIN; {command}")
        let_replay(h)
        with subprocess.Popen(pg_dump, stdout=subprocess.PIPE, text=True) as dump:
            try:
                wait_for(
                    lambda: mirror.value("SELECT count(*) FROM pg_locks WHERE NOT granted"), "pg_dump to wait"
                )
            finally:
                migration.execute("COMMIT")
            rows = sum(line[:1].isdigit() for line in dump.communicate(timeout=60)[0].splitlines())
    promise(rows == 20000 or dump.returncode != 0, f"exit status {dump.returncode}, {rows} rows for 20000")
