"""An index's page that is wrong under the right checksum and LSN is withheld once siblings have compared."""

import struct

from files_tools import PAGE, file_of, settle
from forged_pages import forge_page
from steps import ask, serving
from story import wait_for_copy
from test_proof import SCRUB_OFTEN

from lab import wait_for

BY_INDEX = "-c enable_seqscan=off"


def forge(start_lab, schema, changes):
    """`changes` has an index, a block, and bytes with their replacement. Returns the harmed mirror, which is
    open, and its sibling, which is down."""
    h = start_lab(
        lambda h: h.primary.sql(schema),
        receivers=1,
        mirrors=2,
        buffers_mb=16,
        config=SCRUB_OFTEN,
        primary_settings={"autovacuum": "off"},
    ).historian
    wait_for_copy(h)
    settle(h)
    harmed, sound = h.mirrors
    sound.stop()
    harmed.stop()
    for index, block, right, wrong in changes:
        path = file_of(h, harmed, index)
        page = path.read_bytes()[block * PAGE :][:PAGE]
        assert right in page
        forge_page(path, block, page.replace(right, wrong))
    harmed.start()
    wait_for(lambda: serving(harmed), "the mirror to open")
    return harmed, sound


def test_wrong_pages_of_brin_and_spgist_indexes_are_withheld(start_lab):
    harmed, sound = forge(
        start_lab,
        """CREATE TABLE readings AS SELECT generate_series(70001, 70009) AS at;
        CREATE INDEX by_range ON readings USING brin (at);
        CREATE TABLE tags AS SELECT 'valve'::text AS name;
        CREATE INDEX by_name ON tags USING spgist (name)""",
        [
            ("by_range", 2, struct.pack("=i", 70009), struct.pack("=i", 70005)),
            ("by_name", 1, b"valve", b"value"),
        ],
    )
    queries = [
        "SELECT count(*) FROM readings WHERE at = 70009",
        "SELECT count(*) FROM tags WHERE name = 'valve'",
    ]
    assert [ask(harmed, query, options=BY_INDEX)[0] for query in queries] == [0, 0]
    sound.start()
    for query in queries:
        wait_for(
            lambda q=query: "could not read" in (ask(harmed, q, options=BY_INDEX)[1] or ""),
            f"the page to be withheld from: {query}",
        )
