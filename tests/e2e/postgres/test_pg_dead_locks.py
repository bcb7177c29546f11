"""A crash or a failover of the plant ends every transaction but the prepared ones, and writes no aborts."""

import contextlib

import pytest

from lab import plant

pytestmark = pytest.mark.three_versions

LOCKED = """
    SELECT string_agg(DISTINCT relname, ' ' ORDER BY relname)
    FROM pg_locks JOIN pg_class ON oid = relation WHERE mode = 'AccessExclusiveLock'
"""


@pytest.mark.parametrize("failover", [False, True], ids=["crash", "failover"])
def test_only_prepared_transactions_keep_their_locks(create_lab, failover):
    lab = create_lab(mirrors=1, primary_settings={"max_prepared_transactions": 4, "wal_keep_size": "256MB"})
    h = lab.historian
    (mirror,) = h.mirrors

    def locked():
        h.sync(120)
        mirror.wait_for_state("live", timeout=120)
        return mirror.value(LOCKED)

    for table in ("early", "late", "nested", "dead", "dead_nested"):
        h.primary.sql(f"CREATE TABLE {table} (n int)")
    h.primary.sql("BEGIN; SAVEPOINT s; LOCK early; PREPARE TRANSACTION 'before the copy'")
    if failover:
        standby = plant.Spare(lab, 1)
        standby.follow()
    lab.start()
    lab.wait_until_ready()
    with contextlib.closing(h.primary.connect()) as migration:
        migration.execute("BEGIN; LOCK dead; SAVEPOINT s; LOCK dead_nested")
        h.primary.sql("BEGIN; SAVEPOINT s; LOCK nested; PREPARE TRANSACTION 'nested'")
        h.primary.sql("BEGIN; LOCK late; PREPARE TRANSACTION 'late'")
        h.primary.sql("CHECKPOINT")  # It lists the locks again, and the transactions that run.
        assert locked() == "dead dead_nested early late nested"
        h.primary.sql("CREATE TABLE last (n int)")
        h.primary.sql("BEGIN; SAVEPOINT s; LOCK last; PREPARE TRANSACTION 'after the checkpoint'")
        if failover:
            plant.fail_over(h, standby, crash=True)
        else:
            h.primary.restart(crash=True)
    assert locked() == "early last late nested"

    mirror.kill()
    mirror.start()
    assert locked() == "early last late nested"

    for name in ("before the copy", "nested", "late", "after the checkpoint"):
        h.primary.sql(f"COMMIT PREPARED '{name}'")
    assert locked() is None
