"""The processes that lab.json lists."""

import contextlib
import ctypes
import hashlib
import http.client
import json
import os
import signal
import subprocess
import tomllib
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Any, Self

import psutil
import psycopg

from lab import toml
from lab.daemon import Daemon
from lab.options import Options
from lab.primary import Postgres
from lab.site import Command, Site
from lab.sql import Database
from lab.waiting import LabError, wait_for

Json = dict[str, Any]

_SUBCOMMANDS = {"sender": "send", "receiver": "receive", "audit-mirror": "mirror"}


class Node(Daemon):
    """A pgdiode sender, receiver, mirror or hub."""

    def __init__(self, site: Site, name: str, first_port: int, role: str, status_port: int) -> None:
        super().__init__(site, name, first_port)
        self.role = role
        self.status_port = status_port
        self.config_file = self.directory / "pgdiode.toml"
        if role == "sender":
            self.set_environment(PGDIODE_MACHINE=name)

    @property
    def status_url(self) -> str:
        return f"http://{self.address(0)}/status"

    def address(self, offset: int) -> str:
        """Of one of its three ports: status, the channel, and the link or SQL."""
        return f"{self.host}:{self.status_port + offset}"

    def command(self) -> Command:
        return self._pgdiode(_SUBCOMMANDS.get(self.role, self.role), self.group)

    def describe(self) -> Json:
        paths = {"pid_file": str(self.pid_file), "data_dir": str(self.data_dir)}
        return {"name": self.name, "role": self.role, **paths, "status_url": self.status_url}

    def config(self) -> Json:
        """The settings, by dotted key."""
        return toml.flatten(tomllib.loads(self.config_file.read_text())) if self.config_file.exists() else {}

    def configure(self, settings: Json) -> None:
        """Changes settings for the next start. None removes one."""
        self.directory.mkdir(exist_ok=True)
        self.config_file.write_text(toml.dumps({**self.config(), **toml.flatten(settings)}))

    def run(self, subcommand: str, *args: str | Path, check: bool = True) -> subprocess.CompletedProcess[str]:
        """Runs `pgdiode SUBCOMMAND --config FILE ARGS` as the node's user, who can write in `site.home`."""
        self.site.hand_over(self.config_file)
        return self.site.run([*self._pgdiode(subcommand, [self]), *args], check)

    def status(self, timeout: float = 2) -> Json:
        """Empty if the node does not answer."""
        connection = http.client.HTTPConnection(self.host, self.status_port, timeout=timeout)
        try:
            connection.request("GET", "/status")
            return dict(json.load(connection.getresponse()))
        except (OSError, http.client.HTTPException):
            return {}
        finally:
            connection.close()

    def owed(self) -> list[str]:
        """The work that it has yet to do. Another node's may still bring it more."""
        status = self.status()
        if not status.get("plant"):
            return ["start"]
        heard = self.role != "sender" and status["plant"]["base_copy"]["owed"]
        return [*status.get("owed", []), *(["word that the copy has been sent"] if heard else [])]

    def wait_for_state(self, *states: str, timeout: float = 60) -> Json:
        """Returns the first status in one of `states` or, if none is given, after the node's start."""
        if states:
            return self.wait_until(
                lambda status: status["state"] in states, f"be {' or '.join(states)}", timeout
            )
        # While it reads its data directory, a node gives a bare status and listens on nothing else.
        return self.wait_until(
            lambda status: status["state"] != "starting" or "plant" in status, "be up", timeout
        )

    def wait_until(self, condition: Callable[[Json], object], what: str, timeout: float = 60) -> Json:
        """Returns the first status that meets `condition`. One that lacks a field that it reads does not."""
        status: Json = {}

        def reached() -> bool:
            nonlocal status
            self.require_running()
            status = self.status()
            try:
                return bool(status and condition(status))
            except KeyError:
                return False

        try:
            wait_for(reached, f"{self.name} to {what}", timeout)
        except LabError as error:
            tail = f"\n{self.log_tail()}" if self.running else ""
            raise LabError(f"{error}\nlast status: {json.dumps(status)}{tail}") from None
        return status

    def _pgdiode(self, subcommand: str, nodes: Sequence["Node"]) -> Command:
        configs = [f"--config={node.home / node.config_file.name}" for node in nodes]
        return [self.site.program("pgdiode"), subcommand, *configs]


class Replica(Daemon, Database):
    """A copy of the primary. Its `dsn` is an ordinary reader's."""

    def has_replayed(self, lsn: str) -> bool:
        try:
            return bool(self.value("SELECT pg_last_wal_replay_lsn() >= %s::pg_lsn", lsn))
        except psycopg.OperationalError:
            return False

    def wait_for_lsn(self, lsn: str, timeout: float = 60) -> None:
        def replayed() -> bool:
            self.require_running()
            return self.has_replayed(lsn)

        wait_for(
            replayed, f"{self.name} to replay {lsn} (see {self.log_file})", timeout, longest_interval=0.2
        )


class Mirror(Node, Replica):
    def describe(self) -> Json:
        return {**super().describe(), "dsn": self.dsn}

    def kill(self) -> None:
        """kill -9, and an immediate shutdown of its standby, so that the next start follows a crash."""
        self.send_signal(signal.SIGSTOP)
        for process in self.processes()[1:]:
            with contextlib.suppress(psutil.NoSuchProcess):
                process.send_signal(signal.SIGQUIT)
        super().kill()

    def kill_alone(self) -> None:
        """kill -9 for pgdiode only. Its standby then shuts down cleanly, and this does not wait for that."""
        super().kill()

    def reboot(self) -> None:
        """Kills it if it runs, and loses what its machine's memory knew of it. `start` brings it back."""
        self.kill()
        identity = f"{self.home / 'data'}\n{self.config().get('name')}"
        name = hashlib.sha256(identity.encode()).hexdigest()
        memory = Path(f"/dev/shm/pgdiode-{self.site.uid}", name)
        if memory.exists():
            inode = memory.stat().st_ino
            with os.scandir(memory.parent) as files:
                for alias in [file.path for file in files if file.inode() == inode]:
                    Path(alias).unlink(missing_ok=True)


class PlainStandby(Postgres, Replica):
    """Takes a mirror's place in a baseline lab."""

    def describe(self) -> Json:
        paths = {"pid_file": str(self.pid_file), "data_dir": str(self.data_dir)}
        return {"name": self.name, "role": "mirror", **paths, "dsn": self.dsn}


class TunnelExit(Daemon):
    """On a receiver's machine, it turns the proxies' TCP streams into datagrams again."""

    def __init__(self, receiver: Node, first_port: int) -> None:
        super().__init__(receiver.site, receiver.name.replace("receiver", "tunnel"), first_port)
        self.host, self._address = receiver.host, receiver.address(2)

    def command(self) -> Command:
        return [self.site.program("pgdiode-diode"), "--tunnel-exit", f"--listen={self._address}"]

    def describe(self) -> Json:
        return {"name": self.name, "role": "tunnel", "pid_file": str(self.pid_file)}


class Proxy(Daemon):
    """The test diode."""

    def __init__(self, site: Site, name: str, first_port: int, listen: str, to: list[str]) -> None:
        super().__init__(site, name, first_port)
        self.listen = listen
        self.to = to
        self._arguments_file = self.directory / "arguments.json"

    def join(self, first: Self) -> None:
        super().join(first)
        self.directory, self._arguments_file = first.directory, first._arguments_file
        self.listen, self.to = first.listen, first.to

    def create(self, options: Options, seed: int) -> None:
        self.directory.mkdir()
        self._arguments_file.write_text("[]")
        self.configure(f"--rate-mbit={options.link_mbit}", f"--seed={seed}", *options.diode_args)

    def configure(self, *arguments: str) -> None:
        """Adds options of pgdiode-diode for the next start. Of two alike, the later counts."""
        self._arguments_file.write_text(json.dumps([*self._arguments(), *arguments]))

    def command(self) -> Command:
        addresses = [f"--listen={self.listen}", *(f"--to={address}" for address in self.to)]
        stats = f"--stats-file={self.home / 'stats.json'}"
        return [self.site.program("pgdiode-diode"), *addresses, stats, *self._arguments()]

    def describe(self) -> Json:
        return {"name": self.name, "role": "proxy", "pid_file": str(self.pid_file)}

    def stats(self) -> Json:
        """The running proxy's counters, at most 0.2 s old. Waits for it to come up."""

        def own() -> Json | None:
            self.require_running()
            file = self.directory / "stats.json"
            text = file.read_text() if file.exists() else ""  # A power cut can leave it empty.
            stats: Json = json.loads(text or "{}")
            return stats if stats.get("pid") == self.pid else None

        return wait_for(own, f"{self.name} to listen")

    def cut(self) -> None:
        """Cuts the fibre, and returns once it is cut."""
        self._order(signal.SIGUSR1)
        wait_for(lambda: bool(self.stats()["cut"]), "the fibre to be cut", interval=0.002)

    def mend(self) -> None:
        self._order(signal.SIGUSR2)
        wait_for(lambda: not self.stats()["cut"], "the fibre to be mended", interval=0.002)

    def burst(self) -> None:
        """Returns just after a burst has begun."""
        before: int = self._order(signal.SIGALRM)["bursts"]
        wait_for(lambda: int(self.stats()["bursts"]) > before, "a burst to begin", interval=0.002)

    def delay(self, seconds: float) -> None:
        """Returns once every packet takes this long, also those in flight. None is lost or overtaken."""
        milliseconds = round(seconds * 1000)
        ctypes.CDLL(None).sigqueue(self.stats()["pid"], int(signal.SIGRTMIN), ctypes.c_void_p(milliseconds))
        wait_for(
            lambda: bool(self.stats()["delay_ms"] == milliseconds), "the delay to be set", interval=0.002
        )

    def _order(self, number: signal.Signals) -> Json:
        stats = self.stats()  # Until it has written some, a signal would kill it.
        self.send_signal(number)
        return stats

    def _arguments(self) -> list[str]:
        return list(json.loads(self._arguments_file.read_text()))
