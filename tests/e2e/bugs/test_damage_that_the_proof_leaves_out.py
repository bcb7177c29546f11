"""A page that is wrong under the right checksum and LSN gives no wrong answer once siblings have compared."""

import contextlib

import psycopg
import pytest
from files_tools import file_of, settle
from forged_pages import forge_first_page
from small_labs import FOR_COPIES, bring_up
from steps import serving, within
from story import commit, wait_for_copy
from test_proof import SCRUB_OFTEN
from verdict import open_bug, promise

from lab import wait_for

pytestmark = pytest.mark.long


def forged(new_lab, schema, relation, change):
    """Returns the harmed mirror, which is open, and its sibling, which is down."""
    lab = new_lab(FOR_COPIES, mirrors=2, primary_settings={"autovacuum": "off"}, config=SCRUB_OFTEN)
    h = lab.historian
    h.primary.sql(schema)
    bring_up(lab)
    wait_for_copy(h)
    commit(h)
    settle(h)
    harmed, sound = h.mirrors
    sound.stop()
    harmed.stop()
    path = file_of(h, harmed, relation)
    forge_first_page(path, change(path.read_bytes()))
    harmed.start()
    wait_for(lambda: serving(harmed), "the mirror to open", 120)
    return harmed, sound


def answer(session, question):
    with contextlib.suppress(psycopg.Error):
        return session.execute(question).fetchone()[0]
    return None


@open_bug("only the pages of tables and B-trees are compared")
def test_another_kind_of_index_misses_no_row(new_lab):
    harmed, sound = forged(
        new_lab,
        "CREATE TABLE t AS SELECT point(n, n) p FROM generate_series(1, 9) n;"
        "CREATE INDEX spots ON t USING gist (p)",
        "spots",
        lambda page: page[:24] + page[28:32] + page[28:],
    )
    sound.start()

    def is_not_wrong():
        with harmed.connect() as session:
            session.execute("SET enable_seqscan = off")
            return answer(session, "SELECT count(DISTINCT p[0]) FROM t WHERE p <@ box '0,0,10,10'") != 8

    assert not is_not_wrong()
    promise(within(30, is_not_wrong), "8 rows for 9, after several passes")
