"""Tables gain and lose children around a statement's plan, and other ways to meet a migration."""

from collections.abc import Iterator

from interleavings import PAUSE, REPEATABLE, Case, Reader, behind, columns, names, older, tables

TABLES = f"{tables.TABLES}; DROP TABLE rest; INSERT INTO child VALUES (2, 32)"
# The second round has the first one's plan and locks, and an assignment runs no query.
STORED = f"""RETURNS int LANGUAGE plpgsql SET plan_cache_mode = force_generic_plan AS $$
DECLARE total int; waited text; c refcursor;
BEGIN
  FOR round IN 1..2 LOOP {{}}; waited := {PAUSE}; END LOOP;
  RETURN total;
END $$""".format
SUM = "total := (SELECT sum(n) FROM {})".format
FUNCTIONS = {
    # Up to version 17, a function in SQL plans all its statements before it runs the first.
    "in_sql": f"RETURNS int LANGUAGE sql AS 'SELECT {PAUSE}; SELECT sum(n) FROM days WHERE day >= least_day'",
    "stored": STORED(SUM("days")),
    "pruned_as_it_starts": STORED(SUM("days WHERE day >= least_day")),
    "all_pruned": STORED(SUM("days WHERE day = 5")),
    "out_of_range": STORED(SUM("days WHERE day = 2")),
    "of_a_parent": STORED(SUM("parent")),
    "of_a_child": STORED(SUM("child")),
    "read_backward": STORED(
        """OPEN c SCROLL FOR SELECT sum(n) OVER () FROM days;
        FETCH LAST FROM c INTO total; FETCH PRIOR FROM c INTO total; CLOSE c"""
    ),
}
MOVE = "INSERT INTO spare VALUES ({}, 30); DELETE FROM {} WHERE day = 1;".format
ATTACH = tables.ATTACH("spare", 5, 6)
NEW_CHILDREN = {
    "attached": MOVE(5, "first") + ATTACH,
    "attached empty": ATTACH,
    "attached a level down": MOVE(3, "first") + "ALTER TABLE later ATTACH PARTITION spare FOR VALUES IN (3)",
    "inherited": MOVE(5, "child") + "ALTER TABLE spare INHERIT parent",
    "first child": MOVE(5, "child") + "ALTER TABLE spare INHERIT child",
}
QUERY = "SELECT sum(n) FROM days"


def children() -> Iterator[Case]:
    schema = ";".join(
        [
            TABLES,
            f"""CREATE FUNCTION in_planning() RETURNS int IMMUTABLE LANGUAGE plpgsql
                AS 'BEGIN PERFORM {PAUSE}; RETURN 0; END'""",
            *(f"CREATE FUNCTION {name}(least_day int) {body}" for name, body in FUNCTIONS.items()),
        ]
    )
    readers = {name: Reader(during=f"SELECT {name}(1)") for name in FUNCTIONS} | {
        "being planned": Reader(during=f"{QUERY} WHERE day > in_planning()"),
        "later statement": Reader(["BEGIN", QUERY, QUERY], after=[QUERY]),
        "later execution": Reader([f"PREPARE p AS {QUERY}", "BEGIN", "EXECUTE p"], after=["EXECUTE p"]),
    }
    for name, change in NEW_CHILDREN.items():
        yield Case(name, schema, [change], readers)
    detach = "ALTER TABLE days DETACH PARTITION first CONCURRENTLY"
    readers = {"stored": readers["stored"]}
    yield Case("start of a detach", schema, [detach], readers, earlier=[(1, "BEGIN; TABLE days")])


def waiting() -> Iterator[Case]:
    """Each way to run a statement that waits for a migration."""
    schema = f"""{tables.TABLES};
        CREATE TABLE others PARTITION OF later DEFAULT; INSERT INTO days VALUES (3, 8);
        CREATE FUNCTION summed() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN ({QUERY}); END'"""
    readers = {
        "cursor": Reader(["BEGIN"], f"DECLARE c CURSOR FOR {QUERY}", ["FETCH c"]),
        "prepared": Reader(
            ["PREPARE p AS SELECT summed()", REPEATABLE], "EXECUTE p", ["COMMIT", "EXECUTE p"]
        ),
        "repeatable": Reader([REPEATABLE], QUERY),
        "function": Reader(during="SELECT summed()"),
        "all columns": Reader(during="TABLE staged"),
        "copy": Reader(during="COPY staged TO STDOUT"),
    }
    add = "ALTER TABLE staged ADD unit text DEFAULT 'kWh'"
    for name, migration in {
        "moved out of the default": tables.CHANGES["moved out of the default"][0][0],
        "moved a level down": """INSERT INTO spare TABLE others; DELETE FROM others;
            ALTER TABLE later ATTACH PARTITION spare FOR VALUES IN (3)""",
        "column added": add,
        "column converted": f"{add}; UPDATE staged SET n = 1; ALTER TABLE staged ALTER n SET NOT NULL",
    }.items():
        yield behind(f"waiting: {name}", schema, migration, readers)


def other_statements() -> Iterator[Case]:
    """An older snapshot runs something other than a plain query."""
    statements = [
        f"DECLARE c CURSOR FOR SELECT n FROM {names.INNER}; FETCH ALL c",
        "DO 'DECLARE v rounded := 1.5; BEGIN PERFORM set_config(''a.v'', v::text, true); END'; SHOW a.v",
        "COPY plain TO STDOUT",
        "COPY (TABLE plain) TO STDOUT",
        "CALL told(1, NULL)",
        "SELECT relnamespace::regnamespace FROM pg_class WHERE oid = 'plain'::regclass",
        f"SELECT n FROM meters WHERE id IN ({','.join(['1'] * 20_000)})",
    ]
    readers = {sql[:40]: older(sql, "SET search_path = s, late") for sql in statements}
    changes = [names.NO_ID, names.NEW_DOMAIN, "DROP TABLE s.plain", "DROP PROCEDURE told(int, int)"]
    yield Case("names", names.TABLES, [*changes, "CREATE EXTENSION citext"], readers)

    changes = [columns.ADD, columns.FILL, "ALTER TABLE meters ADD CHECK (day = 1), ALTER day SET NOT NULL"]
    yield Case("dump", columns.TABLES, changes, {"copy": older("COPY meters (day, n, at) TO STDOUT")})

    unlogged = f"{tables.TABLES}; ALTER TABLE rest SET UNLOGGED"
    readers = {f"day {day}": older(f"{QUERY} WHERE day = {day}") for day in (1, 5)}
    yield Case("range of an unlogged default", unlogged, [ATTACH], readers)
