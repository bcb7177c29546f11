"""A reader's procedure of short transactions holds up an audit mirror as one long audit would."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

from kits.audits import start
from steps import brief, lsn_number, within
from verdict import open_bug, promise

from lab import wait_for
from lab.plant import PATIENCE

SCHEMA = """CREATE TABLE tags (n int); CREATE TABLE staging (n int);
CREATE PROCEDURE poll() LANGUAGE plpgsql AS $$
BEGIN LOOP PERFORM count(*), pg_sleep(0.1) FROM tags; COMMIT; RAISE NOTICE 'a round'; END LOOP; END $$"""


@open_bug("between a procedure's transactions, there is no read for it to wait at", race=True)
def test_replay_gets_in_between_the_transactions_of_a_procedure(start_lab):
    """By chance, the mirror may look just between two of them."""
    h, mirror = start(start_lab, SCHEMA, "audit")
    rounds = []
    with closing(mirror.connect()) as job, ThreadPoolExecutor(1) as pool:
        job.add_notice_handler(lambda _: rounds.append(1))
        call = pool.submit(job.execute, "CALL poll()")
        try:
            wait_for(lambda: rounds, "the procedure to run", PATIENCE)
            h.primary.sql("TRUNCATE staging")
            end = lsn_number(h.primary.lsn())
            mirror.wait_until(lambda status: lsn_number(status["received_lsn"]) >= end, "get it", PATIENCE)
            replayed = within(15, lambda: lsn_number(mirror.status().get("replayed_lsn", "0/0")) >= end)
            seen = brief(mirror)
            assert not call.done()
        finally:
            job.cancel()
    promise(replayed, seen)
