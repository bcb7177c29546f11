"""Private copies of time zones and locales."""

import re
import shutil
from pathlib import Path

import psycopg

NAMES = "SELECT name, abbrev, utc_offset FROM pg_timezone_names ORDER BY 1"
LOCALES = Path("/usr/lib/locale")


def own_copy(daemon, directory, monkeypatch):
    """From its next start, the daemon alone sees the returned copy in place of `directory`."""
    return shutil.copytree(directory, own_directory(daemon, directory, monkeypatch), symlinks=True)


def own_directory(daemon, directory, monkeypatch):
    """As `own_copy`, but the caller makes the returned directory."""
    copy = daemon.home / f"own-{directory.name}"
    as_user = f"unshare --map-user={daemon.site.uid} --map-group={daemon.site.uid}"
    enter = f'mount --bind {copy} {directory} && exec {as_user} "$@"'
    command = ["unshare", "--map-root-user", "--mount", "sh", "-c", enter, "sh", *daemon.command()]
    monkeypatch.setattr(daemon, "command", lambda: command)
    return copy


def fact(primary, name):
    return primary.value("SELECT setting FROM pg_config WHERE name = %s", name)


def zone_directory(primary):
    system = re.search("--with-system-tzdata=([^']+)", fact(primary, "CONFIGURE"))
    return Path(system[1]) if system else Path(fact(primary, "SHAREDIR"), "timezone")


def outcome(node, query, **login):
    """The rows of a new session, or the words of its error."""
    try:
        with node.connect(**login) as session:
            return session.execute(query).fetchall()
    except psycopg.DatabaseError as error:
        return str(error)
