"""Standbys with and without the extension, on each version of PostgreSQL."""

import shutil
import time
from pathlib import Path
from typing import Any

import pytest
from plant_extras import as_extension, compile_library
from plant_tools import PATIENCE, answer
from psycopg.conninfo import conninfo_to_dict

from lab import Historian, Mirror

HEAD = r"""
#include "postgres.h"
#include <unistd.h>
#include "access/xlog_internal.h"
#include "executor/executor.h"
#include "fmgr.h"
#include "tcop/utility.h"
#include "utils/guc.h"
PG_MODULE_MAGIC;
"""
LOOKS_AHEAD = "pgdiode looks ahead in the WAL"


@pytest.fixture
def start_with(start_lab, monkeypatch):
    """`start_with(name=source, ...)` has the plant preload those, for extensions in a side database.

    The mirror's machine lacks those whose source is None.
    """

    def start(**sources):
        def prepare(h):
            libraries = Path(h.primary.value("SELECT setting FROM pg_config WHERE name = 'PKGLIBDIR'"))
            installed = own_copy(h.mirrors[0], libraries, monkeypatch)
            h.primary.sql("CREATE DATABASE side")
            for name, source in sources.items():
                compile_library(h.primary, name, HEAD + (source or ""))
                if source is not None:
                    (installed / f"{name}.so").write_bytes((h.primary.home / f"{name}.so").read_bytes())
                with h.primary.connect(dbname="side") as side:
                    side.execute("CREATE EXTENSION hstore;" + as_extension(name, "1"))
                    side.execute("DELETE FROM pg_depend WHERE deptype = 'e' AND refobjid >= 16384")
                    side.execute(f"ALTER SCHEMA public RENAME TO of_{name}; CREATE SCHEMA public")
            h.primary.configure({"shared_preload_libraries": ",".join(sources)})
            h.primary.restart()

        return start_lab(prepare).historian

    return start


def major(primary):
    return int(primary.value("SHOW server_version_num")) // 10000


def on_plant(h: Historian, query: str) -> Any:
    login = conninfo_to_dict(h.mirrors[0].dsn)
    return answer(h.primary, query, user=login["user"], password=login["password"])


def first_answer(mirror: Mirror, query: str) -> Any:
    """Asks without a pause, so as to be the first reader that it lets in."""
    deadline = time.monotonic() + PATIENCE
    while (found := answer(mirror, f"SELECT ({query})")) is None:
        assert time.monotonic() < deadline
    return found


def own_copy(daemon, directory, monkeypatch):
    """From its next start, the daemon alone sees the returned copy in place of `directory`."""
    copy = daemon.home / f"own-{directory.name}"
    shutil.copytree(directory, copy, symlinks=True)
    as_user = f"unshare --map-user={daemon.site.uid} --map-group={daemon.site.uid}"
    enter = f'mount --bind {copy} {directory} && exec {as_user} "$@"'
    command = ["unshare", "--map-root-user", "--mount", "sh", "-c", enter, "sh", *daemon.command()]
    monkeypatch.setattr(daemon, "command", lambda: command)
    return copy
