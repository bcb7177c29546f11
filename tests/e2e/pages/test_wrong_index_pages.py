"""An index's page that is wrong under the right checksum and LSN is withheld once siblings have compared."""

import struct

from kits.damage import BY_INDEX, forge
from steps import ask

from lab import wait_for


def wait_until_withheld(mirror, queries):
    for query in queries:
        wait_for(
            lambda q=query: "could not read" in (ask(mirror, q, options=BY_INDEX)[1] or ""),
            f"the page to be withheld from: {query}",
        )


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
    wait_until_withheld(harmed, queries)


def test_wrong_pages_of_hash_and_gin_indexes_are_withheld(start_lab):
    hash_of_one = struct.pack("=i", -1905060026)
    harmed, sound = forge(
        start_lab,
        """CREATE TABLE t (tags text[], n int);
        CREATE INDEX by_tag ON t USING gin (tags);
        CREATE INDEX by_n ON t USING hash (n);
        INSERT INTO t VALUES ('{valve}', 1)""",
        [
            ("by_tag", None, b"valve", b"value"),
            ("by_n", None, hash_of_one, bytes(4)),
        ],
    )
    queries = [f"SELECT count(*) FROM t WHERE {c}" for c in ("tags @> '{valve}'", "n = 1")]
    assert [ask(harmed, query, options=BY_INDEX)[0] for query in queries] == [0, 0]
    sound.start()
    wait_until_withheld(harmed, queries)
