"""A subtransaction that rebuilds an index whose lock it has already creates the file before it has an ID."""

import contextlib
import subprocess

import pytest
from kits.audits import BEGIN, BUILD, COUNT, DELETE, TABLES, count, let_replay, start
from verdict import promise

MIGRATION = "ALTER TABLE meters OWNER TO collector;\nREINDEX TABLE meters;\n"


@pytest.mark.parametrize("savepoints", ["on", "off"])
def test_a_report_keeps_its_rows_when_a_migration_reindexes_in_a_savepoint(start_lab, savepoints):
    h, mirror = start(start_lab, f"{TABLES}; {BUILD}; CREATE ROLE collector")
    psql = [h.primary.bin_dir / "psql", h.primary.dsn, "-X1f-", "-vON_ERROR_STOP=on"]
    with contextlib.closing(mirror.connect()) as report:
        report.execute(f"{BEGIN}; SELECT FROM other")
        h.primary.sql(DELETE)
        subprocess.run([*psql, f"-vON_ERROR_ROLLBACK={savepoints}"], input=MIGRATION, text=True, check=True)
        let_replay(h)
        rows = count(report, COUNT)
    promise(rows in (100, None), f"{rows} rows for 100")
