"""Puts each change of the four tables of cases before readers of every shape."""

import re
from collections.abc import Iterator
from types import ModuleType

from interleavings import (
    FORGET,
    JOIN,
    PAUSE,
    REPEATABLE,
    Case,
    Reader,
    behind,
    columns,
    definitions,
    names,
    older,
    tables,
)

GROUPS = {"tables": tables, "columns": columns, "definitions": definitions, "names": names}
_PATH = "SET search_path = early, s, late"
# These give a table that the report reads a new file or a new index.
_REBUILDS = {"truncated out of a new range", "partition truncated", "child truncated", "unique"}
# An audit mirror waits at the exclusive lock of these, before it comes to their commit.
_TAKES_A_LOCK = re.compile("(CREATE|DROP|TEMP) TABLE|ALTER TABLE (?!.*VALIDATE)|TRUNCATE|POLICY|VIEW")

Changes = dict[str, tuple[list[str], str]]


def _changes_of(group: ModuleType, major: int) -> Iterator[tuple[str, str, list[str], str]]:
    """The name, the tables, the plant's commits and the report's query."""
    sets: list[tuple[str, Changes]] = [(group.TABLES, group.CHANGES)]
    if group is columns and major >= 18:
        sets.append((columns.TABLES_FROM_18, columns.CHANGES_FROM_18))
    for schema, changes in sets:
        for name, (commits, source) in changes.items():
            yield name, schema, commits, f"SELECT sum(n) FROM {source}"


def _across(query: str) -> dict[str, Reader]:
    """Each begins before the changes, and reads after them."""
    return {
        "older": older(query, _PATH),
        "opened": Reader([_PATH, REPEATABLE, query], after=[query]),
        "committed": Reader([_PATH, "BEGIN", query], after=[query]),
        "prepared": older("EXECUTE p", _PATH, f"PREPARE p AS {query}", "EXECUTE p"),
        # A new lock has a session take up the changes to the catalogs.
        "cursor": Reader(
            [_PATH, f"BEGIN; DECLARE c CURSOR FOR {query}"], after=["SELECT FROM pg_am", "FETCH c"]
        ),
        "stable": Reader([_PATH], during="SELECT public.paused_sum()"),
    }


def _paused_sum(query: str) -> str:
    return f"""CREATE OR REPLACE FUNCTION public.paused_sum() RETURNS int STABLE LANGUAGE plpgsql
        AS $sum$ BEGIN PERFORM {PAUSE}; RETURN ({query}); END $sum$"""


def cases(group: ModuleType, major: int) -> Iterator[Case]:
    for name, schema, commits, query in _changes_of(group, major):
        rebuilds = name in _REBUILDS
        changes, readers = commits, _across(query)
        if len(commits) == 1:
            changes = [f"BEGIN; {commits[0]}", JOIN, "COMMIT"]
            readers["behind"] = Reader([_PATH], during=query, late=True)
        elif not re.search("VACUUM|ROLLBACK", "".join(commits)):
            waiting = {"behind": Reader([_PATH], during=query)}
            yield behind(name, schema, ";".join(commits), waiting, rebuilds=rebuilds)
        yield Case(name, f"{schema}; {_paused_sum(query)}", changes, readers, rebuilds=rebuilds)
        if catalog := group.CATALOGS.get(name):
            changes = [*commits, FORGET, f"VACUUM FULL {catalog}"]
            yield Case(f"{name}, and no trace", schema, changes, {"older": older(query, _PATH)}, forgets=True)


def audits(group: ModuleType, major: int) -> Iterator[Case]:
    """One reader runs the query before the changes, and an older one after them."""
    for name, schema, commits, query in _changes_of(group, major):
        if not _TAKES_A_LOCK.search(commits[0]):
            yield Case(
                name, schema, commits, {"before": Reader([_PATH, query]), "audit": older(query, _PATH)}
            )
