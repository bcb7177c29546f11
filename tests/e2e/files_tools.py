"""A plant whose data can be harmed on a mirror in many ways, and the steps to do so."""

import contextlib
import mmap
import os
import re
import subprocess
from collections.abc import Callable, Iterator
from pathlib import Path

import psycopg

from lab import LabError, wait_for
from lab.daemon import identify
from lab.historian import Historian
from lab.node import Mirror
from lab.sql import Database, Row

PAGE = 8192
DAMAGE = "cannot be trusted"

# Each can be wrong with no error: through the table, its index, its map, a commit's bit and a multixact.
QUESTION = """
SET enable_seqscan = off;
SELECT (SELECT count(*) FROM samples), (SELECT sum(value) FROM samples),
       (SELECT count(*) FROM generate_series(1, 2000) k WHERE (SELECT true FROM samples WHERE id = k)),
       (SELECT sum(n) FROM twin), (SELECT count(*) FROM late), (SELECT sum(n) FROM locked)
"""


def ask(database: Database) -> Row | None:
    """None for an error."""
    with contextlib.suppress(psycopg.Error), database.connect() as connection:
        cursor = connection.execute(QUESTION)
        cursor.nextset()
        return cursor.fetchone()
    return None


def fill(historian: Historian) -> None:
    primary = historian.primary
    primary.sql(
        "CREATE TABLE samples (id int PRIMARY KEY, value float8) WITH (autovacuum_enabled = off);"
        "INSERT INTO samples SELECT n, 1234.5 FROM generate_series(1, 100000) n;"
        "CREATE TABLE twin WITH (autovacuum_enabled = off) AS SELECT generate_series(1, 1000) n;"
        "CREATE TABLE late (n int) WITH (autovacuum_enabled = off);"
        "CREATE TABLE locked WITH (autovacuum_enabled = off) AS SELECT 1 n"
    )
    primary.vacuum("samples")


def make_visible(historian: Historian, table: str) -> None:
    """A vacuum passes over a page that is pinned, as by a checkpoint that is writing it."""

    def marked() -> bool:
        historian.primary.vacuum(table)
        query = "SELECT relallvisible = relpages FROM pg_class WHERE oid = %s::regclass"
        return bool(historian.primary.value(query, table))

    wait_for(marked, f"a vacuum to mark all of {table}")


def commit_unhinted(historian: Historian) -> int:
    """Commits rows that only pg_xact and pg_multixact can vouch for. Returns the xid of the one in `late`."""
    primary = historian.primary
    with primary.connect() as locker, locker.transaction():
        locker.execute("SELECT FROM locked FOR KEY SHARE")
        primary.sql("UPDATE locked SET n = n + 1")
    return int(primary.value("INSERT INTO late VALUES (1) RETURNING xmin::text"))


def pgdata(mirror: Mirror) -> Path:
    (path,) = wait_for(lambda: (found := [*mirror.data_dir.glob("db-*/pgdata")])[1:] == [] and found, "one")
    return path


def file_of(historian: Historian, mirror: Mirror, relation: str) -> Path:
    return pgdata(mirror) / str(historian.primary.value("SELECT pg_relation_filepath(%s)", relation))


def as_superuser(historian: Historian, mirror: Mirror, command: str) -> None:
    link = mirror.site.home / "socket"  # A socket's path must be short.
    link.unlink(missing_ok=True)
    link.symlink_to(pgdata(mirror).resolve() / "pgdiode")
    port = mirror.address(2).rpartition(":")[2]
    psql = [historian.primary.bin_dir / "psql", f"host=/proc/self/cwd/socket port={port} user=postgres"]
    mirror.site.run([*psql, "-c", command])


def settle(historian: Historian, harmed: Mirror | None = None) -> None:
    """Puts all commits into the mirrors' files, so that no start replays them again.

    The one that is `harmed` may give its files up meanwhile.
    """
    historian.primary.sql("CHECKPOINT")
    historian.sync()
    for mirror in historian.mirrors:
        try:
            as_superuser(historian, mirror, "CHECKPOINT")
        except LabError as error:
            if mirror is not harmed:
                raise
            wait_for(lambda: DAMAGE in mirror.log(), f"damage to explain this: {error}", 10)


def kill(mirror: Mirror) -> None:
    """As `Mirror.kill`, but returns only once its standby has died with it."""
    # A busy machine gives an id to another process within seconds.
    living = {process.pid: name for process in mirror.processes() if (name := identify(process.pid))}
    mirror.kill()
    wait_for(lambda: all(identify(pid) != name for pid, name in living.items()), "the standby to die")


def forget_running_transactions(mirror: Mirror) -> None:
    """Its next start knows only what the plant's checkpoint lists, as a new database does."""
    (pgdata(mirror) / "pg_wal/pgdiode.running").unlink()


def overwrite(path: Path, offset: int, data: bytes) -> None:
    with path.open("r+b", buffering=0) as file:
        os.pwrite(file.fileno(), data, offset)


def flip_unseen(path: Path, offset: int) -> None:
    """Like a disk's own rot, it leaves the file's times alone. The file must be on a tmpfs."""
    with path.open("r+b") as file, mmap.mmap(file.fileno(), 0) as mapped:
        mapped[offset] ^= 1


def flip(path: Path, offset: int, mask: int = 1) -> None:
    with path.open("rb") as file:
        overwrite(path, offset, bytes([os.pread(file.fileno(), 1, offset)[0] ^ mask]))


def builds(mirror: Mirror) -> int:
    return mirror.log().count("built a database")


def repairs(mirror: Mirror) -> list[int]:
    """How many pages it has taken from a sibling, for each damaged file."""
    return [int(pages) for pages in re.findall(r"replaced (\d+) pages", mirror.log())]


def wait_for_right_answer(mirror: Mirror, right: Row | None) -> None:
    """Until then it may give errors, but no other answer."""

    def answered() -> bool:
        mirror.require_running()
        answer = ask(mirror)
        assert answer in (None, right), f"{answer} for {right}"
        return answer is not None

    wait_for(answered, f"{mirror.name} to answer", timeout=180)


@contextlib.contextmanager
def mending(mirror: Mirror, right: Row | None) -> Iterator[None]:
    """The block harms a mirror that is down. It must then say so and build anew, with no wrong answer."""
    findings, built = mirror.log().count(DAMAGE), builds(mirror)
    yield
    mirror.start()
    wait_for_right_answer(mirror, right)
    assert mirror.log().count(DAMAGE) > findings
    assert builds(mirror) == built + 1


@contextlib.contextmanager
def keeping(mirror: Mirror, right: Row | None) -> Iterator[None]:
    """After the block, the mirror must start and answer from the database that it has."""
    built = builds(mirror)
    yield
    mirror.start()
    wait_for_right_answer(mirror, right)
    assert DAMAGE not in mirror.log(), mirror.log_tail(30)
    assert builds(mirror) == built


def recheck(historian: Historian, mirror: Mirror, end: Callable[[Mirror], object]) -> None:
    """Has every file checked."""
    with keeping(mirror, ask(historian.primary)):
        end(mirror)
        subprocess.run(["find", pgdata(mirror), "-type", "f", "-exec", "touch", "{}", "+"], check=True)
