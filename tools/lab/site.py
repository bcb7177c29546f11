"""Where a lab's files lie, and as whom its programs run.

Root runs them as `nobody`, who may be unable to reach the lab's directory. DIR/nodes is then a symbolic
link to a temporary directory while the lab is up, and becomes that directory when it goes down.
"""

import os
import pwd
import shutil
import subprocess
import tempfile
from collections.abc import Sequence
from pathlib import Path
from typing import Any

from lab import build, sanitizers
from lab.waiting import LabError

Command = Sequence[str | Path]


def launch_arguments(command: Command, arguments: dict[str, Any]) -> dict[str, Any]:
    """All that `subprocess` needs to run `command` with `arguments`, but setpriv changes the user.

    To do that itself, Python forks, which takes 25 ms in a large process. A preloaded library rules setpriv
    out, since it would first run as root.
    """
    arguments = dict(arguments)
    capability = arguments.pop("capability", None)
    if "user" not in arguments or arguments.get("env", os.environ).get("LD_PRELOAD"):
        return {"args": command, **arguments}
    become = ["setpriv", f"--reuid={arguments['user']}", f"--regid={arguments['group']}", "--clear-groups"]
    if capability:
        become += [f"--inh-caps=+{capability}", f"--ambient-caps=+{capability}"]
    rest = {name: value for name, value in arguments.items() if name not in ("user", "group", "extra_groups")}
    return {"args": [*become, "--", *command], **rest}


class Site:
    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.nodes = directory / "nodes"
        self._user = pwd.getpwnam("nobody") if os.geteuid() == 0 else None
        self.capability: str | None = None  # One of root's that programs keep, such as net_admin.

    @property
    def home(self) -> Path:
        """`nodes`, by the path that the lab's programs can follow."""
        return self.nodes.resolve()

    @property
    def uid(self) -> int:
        """Of the user that the programs run as."""
        return self._user.pw_uid if self._user else os.geteuid()

    def create(self, place: Path | None = None) -> None:
        """If a `place` is given, the nodes' files lie under it while the lab is up."""
        if not place and not self._can_execute(self.directory):
            places = [place for place in (Path("/var/tmp"), Path("/tmp")) if self._can_execute(place)]
            device = self.directory.stat().st_dev
            place = min(places, key=lambda place: place.stat().st_dev != device)
        if place:
            self.nodes.symlink_to(tempfile.mkdtemp(prefix="pgdiode-lab-", dir=place))
        else:
            self.nodes.mkdir(mode=0o700)
        self.hand_over(self.home)

    def gather(self) -> None:
        """Brings everything under the lab's directory, so that removing that leaves nothing behind."""
        if self.nodes.is_symlink():
            home = self.home
            self.nodes.unlink()
            if home.exists():
                # Between file systems, shutil.move would fail on a socket that a killed server left.
                subprocess.run(["mv", "-T", home, self.nodes], check=True)

    def program(self, name: str) -> Path:
        """A built program, or a copy if the checkout is out of the user's reach."""
        copy = self.home / "bin" / name
        if not copy.exists():
            built = build.program(name)
            copy.parent.mkdir(exist_ok=True)
            if self._can_execute(built):
                copy.symlink_to(built)
            else:
                shutil.copy(built, copy)
            self.hand_over(copy.parent)
        return copy

    def hand_over(self, path: Path) -> None:
        """Gives a file or a tree to the user that the programs run as."""
        if self._user:
            # Unchecked, since a dying server may still be removing files.
            # A mirror checks every file that is touched while it is down, so its own are left alone.
            chown = ["chown", "-hf", f"{self._user.pw_uid}:{self._user.pw_gid}", "{}", "+"]
            others: Command = ["find", path, "!", "-uid", str(self._user.pw_uid)]
            subprocess.run([*others, "-exec", *chown], stderr=subprocess.DEVNULL)

    def popen_arguments(self, **variables: str) -> dict[str, Any]:
        environment = {name: value for name, value in os.environ.items() if not name.startswith("PG")}
        environment.update(sanitizers.variables(self.home) | variables, HOME=str(self.home), LC_ALL="C")
        environment.pop("TMPDIR", None)
        identity = self._identity() | ({"capability": self.capability} if self.capability else {})
        return {"env": environment, "cwd": self.home, "stdin": subprocess.DEVNULL, **identity}

    def run(
        self, command: Command, check: bool = True, timeout: float = 600
    ) -> subprocess.CompletedProcess[str]:
        """Runs a command to its end as the lab's user."""
        launch = launch_arguments(command, self.popen_arguments())
        done = subprocess.run(capture_output=True, text=True, timeout=timeout, **launch)
        if (check and done.returncode != 0) or sanitizers.in_output(done.stderr):
            raise LabError(f"{command[0]} failed with status {done.returncode}:\n{done.stdout}{done.stderr}")
        return done

    def _identity(self) -> dict[str, Any]:
        return (
            {"user": self._user.pw_uid, "group": self._user.pw_gid, "extra_groups": []} if self._user else {}
        )

    def _can_execute(self, path: Path) -> bool:
        return subprocess.run(**launch_arguments(["test", "-x", path], self._identity())).returncode == 0
