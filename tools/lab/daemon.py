"""A background process that outlives the command that started it."""

import contextlib
import os
import shutil
import signal
import socket
import subprocess
import threading
from collections import defaultdict
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Any, Self

import psutil

from lab import ports
from lab.site import Command, Site, launch_arguments
from lab.waiting import LabError, wait_for


def identify(pid: int) -> str | None:
    """A name for a living process that no later one with the same pid will have."""
    try:
        fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    except (FileNotFoundError, ProcessLookupError):
        return None
    state, threads, started = fields[0], fields[17], fields[19]
    # The main thread can turn zombie while others still hold the sockets.
    return None if state in "ZX" and int(threads) <= 1 else f"{pid} {started}"


# psutil lets the second through if a process ends between two of its looks at /proc.
_GONE = psutil.NoSuchProcess, FileNotFoundError


def with_descendants(pids: Iterable[int | None]) -> list[psutil.Process]:
    """Parents come before their children. It reads all of /proc, so ask once for many processes."""
    family = [pid for pid in pids if pid]
    children = defaultdict(list)
    for pid in psutil.pids() if family else []:
        with contextlib.suppress(OSError, IndexError), open(f"/proc/{pid}/stat", "rb", buffering=0) as stat:
            children[int(stat.read(256).rpartition(b")")[2].split()[1])].append(pid)
    found = []
    for pid in family:
        family += children.pop(pid, [])
        with contextlib.suppress(*_GONE):
            found.append(psutil.Process(pid))
    return found


def _runs(process: psutil.Process) -> bool:
    with contextlib.suppress(*_GONE):
        return bool(process.is_running() and identify(process.pid))
    return False


def end(processes: list[psutil.Process]) -> None:
    """Kills the processes and waits until they are gone. One that has ended may have passed its id on."""
    for process in processes:
        with contextlib.suppress(*_GONE):
            process.kill()
    wait_for(
        lambda: not any(map(_runs, processes)),
        f"killed processes {[process.pid for process in processes]} to end",
    )


class Daemon:
    stop_signal = signal.SIGTERM
    host = "127.0.0.1"  # The machine that runs it.

    def __init__(self, site: Site, name: str, first_port: int) -> None:
        self.site = site
        self.name = name
        self.directory = site.nodes / name
        self.data_dir = self.directory / "data"
        self.pid_file = self.directory / "pid"
        self.log_file = self.directory / "log"
        self._identity_file = self.directory / "identity"
        self._first_port = first_port
        self.pids: list[int] = []  # Of the starts that were made through this object.
        self._environment: dict[str, str] = {}
        self.group: list[Any] = [self]  # All that run in its process, which are of one class.

    def join(self, first: Self) -> None:
        """Makes it a part of `first`'s process, which either can then start, stop or kill."""
        self.pid_file, self.log_file = first.pid_file, first.log_file
        self._identity_file, self._environment = first._identity_file, first._environment
        self.pids, self.group = first.pids, first.group
        self.group.append(self)

    def command(self) -> Command:
        raise NotImplementedError

    @property
    def home(self) -> Path:
        """`directory`, by the path that the process itself can follow."""
        return (self.site.home / self.directory.name).resolve()

    @property
    def here(self) -> bool:
        """Whether `host` is this machine. Elsewhere, a process can only be reached over the network."""
        with socket.socket() as probe, contextlib.suppress(OSError):
            probe.bind((self.host, 0))
            return True
        return False

    @property
    def pid(self) -> int | None:
        """None unless it is running or paused."""
        try:
            identity = self._identity_file.read_text()
        except FileNotFoundError:
            return None
        pid = int(identity.split()[0]) if identity else 0
        return pid if identify(pid) == identity else None

    @property
    def running(self) -> bool:
        return self.pid is not None

    def processes(self) -> list[psutil.Process]:
        """The process, then its descendants."""
        return with_descendants([self.pid])

    def titles(self) -> dict[psutil.Process, str]:
        """The command line of each of `processes` that has not ended since it was listed."""
        found = {}
        for process in self.processes():
            with contextlib.suppress(*_GONE):
                found[process] = " ".join(process.cmdline())
        return found

    def process_titled(self, words: str) -> psutil.Process:
        found = [process for process, title in self.titles().items() if words in title]
        # A child has its parent's title until it sets its own.
        forked = {child for process in found[:1] for child in process.children()}
        (process,) = (process for process in found if process not in forked)
        return process

    def set_environment(self, **variables: str) -> None:
        """For the later starts that are made through this object."""
        self._environment.update(variables)

    def preload(self, library: Path, **variables: str) -> None:
        """Adds a library and its settings to the later starts that are made through this object."""
        libraries = f"{self._environment.get('LD_PRELOAD', '')} {library}".strip()
        self._environment.update(variables, LD_PRELOAD=libraries)

    def start(self) -> None:
        """Returns at once."""
        if not self.here:
            raise LabError(f"{self.name} belongs on {self.host}. Start it there")
        shared = len(self.group) > 1
        # A process takes a moment to die of a signal that someone has just sent.
        try:
            wait_for(
                lambda: not self.running, f"{self.name} to end; it is already running", 1 if shared else 5
            )
        except LabError:
            if shared:
                return  # It was started under another of its names.
            raise
        for member in self.group:
            self.site.hand_over(member.home)
        with contextlib.ExitStack() as held, self.log_file.open("ab") as log:
            locks = [held.enter_context(ports.hold(member._first_port)) for member in self.group]
            process = subprocess.Popen(
                stdout=log,
                stderr=log,
                pass_fds=locks,
                start_new_session=True,
                **launch_arguments(self.command(), self.site.popen_arguments(**self._environment)),
            )
        self.pids.append(process.pid)
        self._identity_file.write_text(identify(process.pid) or "")
        self.pid_file.with_suffix(".new").write_text(f"{process.pid}\n")
        self.pid_file.with_suffix(".new").replace(self.pid_file)
        threading.Thread(target=process.wait, daemon=True).start()

    def send_signal(self, number: signal.Signals) -> None:
        """Does nothing if the process is not running."""
        with contextlib.suppress(ProcessLookupError):
            if pid := self.pid:
                os.kill(pid, number)

    def kill(self) -> None:
        """kill -9, for the process itself and not its children."""
        end(self.processes()[:1])

    def stop(self, timeout: float = 60) -> None:
        """A clean stop. It is an error if that takes longer than `timeout`."""
        self.resume()  # First: a later SIGCONT could cancel the stop with which ASan's leak check begins.
        self.send_signal(self.stop_signal)
        wait_for(lambda: not self.running, f"{self.name} to stop", timeout)

    def pause(self, children: bool = True) -> None:
        """Freezes the process and, as if the whole machine stood still, its children."""
        for process in self.processes()[: None if children else 1]:
            with contextlib.suppress(*_GONE):
                process.suspend()

    def resume(self) -> None:
        for process in self.processes():
            with contextlib.suppress(*_GONE):
                process.resume()

    @contextlib.contextmanager
    def frozen(self, children: bool = True) -> Iterator[None]:
        self.pause(children)
        self.pause(children)  # For any child that was born meanwhile.
        try:
            yield
        finally:
            self.resume()

    def wipe(self) -> None:
        """Loses the disk of a node that is not running."""

        def gone() -> bool:
            shutil.rmtree(self.data_dir, ignore_errors=True)  # A killed node's children may still be writing.
            return not self.data_dir.exists()

        wait_for(gone, f"{self.data_dir} to be removed")

    def log(self) -> str:
        return self.log_file.read_text(errors="replace") if self.log_file.exists() else ""

    def log_tail(self, lines: int = 20) -> str:
        """A test that polls a mirror would otherwise leave nothing there but its own logins."""
        told = [line for line in self.log().splitlines() if '"event":"login"' not in line]
        return "\n".join([f"--- {self.log_file}", *told[-lines:]])

    def require_running(self) -> None:
        if not self.running and self.here:
            raise LabError(f"{self.name} is not running\n{self.log_tail()}")
