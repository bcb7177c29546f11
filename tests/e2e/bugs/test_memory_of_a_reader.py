"""No setting bounds the memory that an ordinary reader takes on a mirror."""

import contextlib
import re
from pathlib import Path

import psycopg
from small_labs import FOR_READERS, bring_up
from verdict import open_bug, promise

# An aggregate's state never spills to disk. This one is an array of 180 MB, which is then copied.
QUERY = "SELECT cardinality(array_agg(repeat('x', 10000))) FROM generate_series(1, 18000)"
ALLOWANCE_MB = 200


@open_bug("nothing bounds a reader's memory", race=True)
def test_a_query_stays_near_the_memory_that_the_settings_give_it(new_lab):
    lab = new_lab(FOR_READERS)
    bring_up(lab)
    with contextlib.closing(lab.historian.mirrors[0].connect()) as session:
        status = Path(f"/proc/{session.info.backend_pid}/status")
        (given,) = session.execute(
            "SELECT sum(pg_size_bytes(current_setting(name)))::bigint >> 20 "
            "FROM unnest('{work_mem,temp_buffers,shared_buffers}'::text[]) name"
        ).fetchone()
        with contextlib.suppress(psycopg.errors.OutOfMemory):
            session.execute(QUERY)
        peak = int(re.search(r"VmHWM:\s*(\d+) kB", status.read_text())[1]) >> 10
    promise(peak < given + ALLOWANCE_MB, f"its process took {peak} MB, and the settings give it {given} MB")
