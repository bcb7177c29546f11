"""Debian's pgBackRest on a lab's primary, for comparison with a vault."""

import shlex
import shutil
from collections.abc import Sequence
from pathlib import Path

from lab.primary import Primary
from lab.site import Command
from lab.waiting import LabError


def tree_bytes(directory: Path) -> int:
    return sum(file.stat().st_size for file in directory.rglob("*") if file.is_file())


class Repository:
    """With zstd at this level, bundled files, four processes and asynchronous archiving."""

    def __init__(self, primary: Primary, level: int) -> None:
        if not shutil.which("pgbackrest"):
            raise LabError("pgBackRest is missing. Install Debian's package pgbackrest")
        self.name = f"pgBackRest, zstd {level}"
        self._site = primary.site
        home = primary.site.home / f"backrest-{level}"
        home.mkdir()
        self.directory = home / "repository"
        self._config = home / "pgbackrest.conf"
        settings = {
            "repo1-path": self.directory,
            "repo1-bundle": "y",
            "repo1-retention-full": 9,
            "compress-type": "zst",
            "compress-level": level,
            "process-max": 4,
            "start-fast": "y",
            "log-level-file": "off",
            "lock-path": home / "lock",
            "spool-path": home / "spool",
            "archive-async": "y",
            "archive-get-queue-max": "512MB",
            "archive-timeout": 600,
            "pg1-path": (primary.home / "data").resolve(),
            "pg1-port": primary.port,
            "pg1-user": "postgres",
            "pg1-socket-path": primary.site.home,
        }
        text = "".join(f"{key}={value}\n" for key, value in settings.items())
        self._config.write_text("[global]\n" + text.replace("pg1-path", "[plant]\npg1-path"))
        self._site.hand_over(home)

    def command(self, *arguments: str) -> Command:
        return ["pgbackrest", f"--config={self._config}", "--stanza=plant", *arguments]

    def run(self, *arguments: str) -> str:
        return self._site.run(self.command(*arguments)).stdout

    def sizes(self) -> tuple[int, int]:
        """Of its backups, and of its WAL."""
        return tree_bytes(self.directory / "backup"), tree_bytes(self.directory / "archive")


def begin_archiving(primary: Primary, repositories: Sequence[Repository]) -> None:
    """Restarts the primary. pgBackRest logs in as `postgres` on its socket, which only the lab's user may."""
    rules = primary.data_dir / "pg_hba.conf"
    rules.write_text("local all postgres trust\n" + rules.read_text())
    push = [shlex.join(map(str, repository.command("archive-push", "%p"))) for repository in repositories]
    primary.configure(
        {
            "archive_mode": "on",
            "archive_command": " && ".join(push),
            "unix_socket_directories": primary.site.home,
            "unix_socket_permissions": "0700",
        }
    )
    primary.restart()
    for repository in repositories:
        repository.run("stanza-create")
