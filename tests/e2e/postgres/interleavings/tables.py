"""Changes to which tables and partitions a name leads to."""

TABLES = """
CREATE SCHEMA next; CREATE TABLE next.staged (n int);
CREATE TABLE days (day int, n int) PARTITION BY RANGE (day);
CREATE TABLE first PARTITION OF days FOR VALUES FROM (1) TO (2);
CREATE TABLE later PARTITION OF days FOR VALUES FROM (2) TO (4) PARTITION BY LIST (day);
CREATE TABLE second PARTITION OF later FOR VALUES IN (2);
CREATE TABLE rest PARTITION OF days DEFAULT;
INSERT INTO days VALUES (1, 1), (2, 2), (9, 4);
CREATE TABLE staged AS SELECT 5 AS day, 8 AS n;
CREATE TABLE spare (LIKE days);
CREATE TABLE parent (LIKE days); CREATE TABLE child () INHERITS (parent); INSERT INTO child VALUES (1, 16);
CREATE VIEW shown AS TABLE first"""
ATTACH = "ALTER TABLE days ATTACH PARTITION {} FOR VALUES FROM ({}) TO ({})".format

# The plant's commits, and what the report sums.
CHANGES = {
    "attached": ([ATTACH("staged", 5, 6)], "days"),
    "attached below a view": (["CREATE VIEW v AS TABLE days", ATTACH("staged", 5, 6)], "v"),
    "detached a level down": (["ALTER TABLE later DETACH PARTITION second"], "days"),
    "given other bounds": (
        ["ALTER TABLE days DETACH PARTITION first; UPDATE first SET day = 0;" + ATTACH("first", 0, 1)],
        "days WHERE day = 1",
    ),
    "moved out of the default": (
        ["INSERT INTO spare TABLE rest; DELETE FROM rest;" + ATTACH("spare", 9, 10)],
        "days WHERE day = 9",
    ),
    "updated out of a new range": (["UPDATE rest SET day = 8", ATTACH("spare", 9, 10)], "days WHERE day = 9"),
    "truncated out of a new range": (["TRUNCATE rest", ATTACH("spare", 9, 10)], "days WHERE day = 9"),
    "loaded frozen": (
        [
            "CREATE TABLE f (LIKE days); COPY f FROM PROGRAM 'echo 5,8' (FORMAT csv, FREEZE)",
            ATTACH("f", 5, 6),
        ],
        "days",
    ),
    "made anew": (["DROP TABLE staged", "CREATE TABLE staged AS SELECT 8 AS n"], "staged"),
    "child dropped": (["DROP TABLE child"], "parent"),
    "inherited": (["ALTER TABLE staged INHERIT parent"], "parent"),
    "disinherited": (["ALTER TABLE child NO INHERIT parent", "ANALYZE parent"], "parent"),
    "tables swapped": (["ALTER TABLE staged RENAME TO aside; ALTER TABLE spare RENAME TO staged"], "staged"),
    "columns swapped": (["ALTER TABLE staged RENAME n TO old; ALTER TABLE staged RENAME day TO n"], "staged"),
    "schemas swapped": (["ALTER SCHEMA s RENAME TO aside; ALTER SCHEMA next RENAME TO s"], "staged"),
    "view replaced": (["CREATE OR REPLACE VIEW shown AS TABLE spare"], "shown"),
    "altered": (["ALTER TABLE days ADD note text", "ALTER TABLE days DROP note"], "days"),
    "column dropped": (["ALTER TABLE staged DROP day, ADD note int DEFAULT 1"], "staged"),
    "renamed": (["ALTER TABLE first RENAME TO old", "ALTER TABLE staged RENAME TO first"], "days"),
    "analyzed": (["ANALYZE days, parent"], "days"),
    "granted": (["GRANT SELECT ON days, first, shown TO PUBLIC"], "shown"),
    "new partition": (
        ["CREATE TABLE p PARTITION OF days FOR VALUES FROM (5) TO (6)", "INSERT INTO days VALUES (5, 8)"],
        "days",
    ),
    "new partition by name": (["CREATE TABLE p PARTITION OF later FOR VALUES IN (3)"], "p"),
    "empty table attached": ([ATTACH("spare", 5, 6), "INSERT INTO days VALUES (5, 8)"], "days"),
    "attached out of range": ([ATTACH("staged", 5, 6)], "days WHERE day = 1"),
    "new child": (["CREATE TABLE c () INHERITS (parent); INSERT INTO c VALUES (1, 1)"], "parent"),
    "only the parent": (["DROP TABLE child"], "ONLY parent"),
    "default updated": (["UPDATE rest SET n = 5", ATTACH("spare", 5, 6)], "days"),
    "default emptied": (["DELETE FROM rest", ATTACH("spare", 5, 6)], "days WHERE day = 5"),
    "catalogs rebuilt": (
        [
            "ALTER TABLE spare RENAME TO other; ALTER TABLE staged ADD note text",
            "VACUUM FULL pg_class, pg_attribute, pg_namespace, pg_rewrite",
            "GRANT SELECT ON first TO PUBLIC",
        ],
        "shown",
    ),
    "rolled back": (["BEGIN; ALTER TABLE days DETACH PARTITION first; ROLLBACK", "ANALYZE days"], "days"),
    "detached": (["ALTER TABLE days DETACH PARTITION first"], "days"),
    "partition dropped": (["DROP TABLE first CASCADE"], "days"),
    "unread partition dropped": (["DROP TABLE first CASCADE"], "days WHERE day = 2"),
    "partition truncated": (["TRUNCATE first"], "days"),
    "child truncated": (["TRUNCATE child"], "parent"),
    "made anew in one commit": (["DROP TABLE staged; CREATE TABLE staged AS SELECT 8 AS n"], "staged"),
    "moved to the parent": (
        ["ALTER TABLE child NO INHERIT parent; INSERT INTO parent TABLE child"],
        "parent",
    ),
    "moved from a dropped child": (["INSERT INTO parent TABLE child; DROP TABLE child"], "parent"),
}
# The catalog whose rebuild leaves no trace of each of these changes.
CATALOGS = {
    "detached": "pg_inherits",
    "made anew": "pg_class",
    "tables swapped": "pg_class",
    "columns swapped": "pg_attribute",
    "schemas swapped": "pg_namespace",
    "view replaced": "pg_rewrite",
    "disinherited": "pg_inherits",
}
