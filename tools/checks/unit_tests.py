"""Makes CTest's tests into pytest's, so that one pool runs them beside the end-to-end tests."""

import contextlib
import fcntl
import functools
import json
import os
import re
import signal
import subprocess
import tempfile
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest

_TIMEOUT_S = 900
_TEMPLATES = "PGDIODE_INITDB_TEMPLATES"
# The programs whose tests run on several versions of PostgreSQL, with the mark that says which.
_VERSIONED = {
    "postgres_test": "three_versions",
    "wal_test": "three_versions",
    "standby_test": "every_version",
}
_PROPERTIES = set(
    "ENVIRONMENT LABELS PROCESSORS SKIP_REGULAR_EXPRESSION SKIP_RETURN_CODE TIMEOUT WORKING_DIRECTORY".split()
)


def servers() -> list[str]:
    """The bin directories of the PostgreSQL versions to test. The first is the default."""
    if listed := os.environ.get("PGDIODE_PG_BINS"):
        return listed.split(":")
    return sorted(str(initdb.parent) for initdb in Path("/usr/lib/postgresql").glob("*/bin/initdb"))


def major_version(server: str) -> int:
    said = subprocess.check_output([Path(server, "postgres"), "--version"], text=True)
    return int(re.findall(r"\d+", said)[0])


@contextlib.contextmanager
def shared_templates() -> Iterator[None]:
    """Within the block, the unit tests of all workers that start share the output of initdb."""
    with tempfile.TemporaryDirectory(prefix="pgdiode-templates-") as directory:
        os.chmod(directory, 0o1777)  # Root's tests run as nobody.
        Path(directory, "tmpfs").mkdir()
        os.environ[_TEMPLATES] = directory
        yield


@functools.cache
def _in_memory() -> list[str]:
    """The prefix that gives a command a tmpfs of its own as TMPDIR. It is empty if none can be mounted."""
    script = 'mount -t tmpfs scratch "$0" && TMPDIR=$0 exec "$@"'
    prefix = ["unshare", "--mount", "sh", "-c", script, f"{os.environ[_TEMPLATES]}/tmpfs"]
    return [] if subprocess.run([*prefix, "true"], capture_output=True).returncode else prefix


class UnitTest(pytest.Item):
    def __init__(self, *, test: dict[str, Any], pg_bin: str, **arguments: Any) -> None:
        super().__init__(**arguments)
        self.pg_bin = pg_bin
        self._command: list[str] = test["command"]
        self._properties = {each["name"]: each["value"] for each in test["properties"]}
        if unknown := self._properties.keys() - _PROPERTIES:
            raise ValueError(f"{self.name} has CTest properties that {__file__} does not know: {unknown}")
        for label in self._properties.get("LABELS", []):
            self.add_marker(label)

    def runtest(self) -> None:
        properties = self._properties
        environment = dict(setting.split("=", 1) for setting in properties.get("ENVIRONMENT", []))
        # Each test meets a real disk on the default version. Other versions need not wait for it again.
        prefix = [] if self.pg_bin == servers()[0] else _in_memory()
        # A pipe would not do, since a server that a test leaves behind would keep it open.
        with tempfile.TemporaryFile("w+", errors="replace") as output:
            process = subprocess.Popen(
                [*prefix, *self._command],
                cwd=properties["WORKING_DIRECTORY"],
                env={**os.environ, **environment, "PGDIODE_PG_BIN": self.pg_bin},
                stdin=subprocess.DEVNULL,
                stdout=output,
                stderr=output,
                process_group=0,
            )
            try:
                status: int | str = process.wait(properties.get("TIMEOUT", _TIMEOUT_S))
            except subprocess.TimeoutExpired:
                status = "a timeout"
            finally:
                with contextlib.suppress(ProcessLookupError):
                    os.killpg(process.pid, signal.SIGKILL)
                process.wait()
            output.seek(0)
            said = output.read()
        if status == properties.get("SKIP_RETURN_CODE"):
            pytest.skip(said)
        if status != 0:
            command = " ".join([f"PGDIODE_PG_BIN={self.pg_bin}", *self._command])
            pytest.fail(f"{command} ended with {status}:\n{said}", pytrace=False)
        if any(re.search(pattern, said) for pattern in properties.get("SKIP_REGULAR_EXPRESSION", [])):
            pytest.skip(said)

    def reportinfo(self) -> tuple[Path, int, str]:
        return self.path, 0, self.name


class UnitTests(pytest.File):
    def collect(self) -> Iterator[UnitTest]:
        build = Path(os.environ.get("PGDIODE_BUILD_DIR", self.config.rootpath / "build"))
        with (build / "CTestTestfile.cmake").open() as lock:
            fcntl.flock(lock, fcntl.LOCK_EX)  # The first to list the tests writes files that the others read.
            listing = subprocess.check_output(["ctest", "--show-only=json-v1"], cwd=build)
        tests = json.loads(listing)["tests"]
        if not tests:
            raise self.CollectError(f"{build} has no unit tests")
        majors = {server: major_version(server) for server in servers()}
        for test in tests:
            program = Path(test["command"][0]).name
            for server in servers() if program in _VERSIONED else servers()[:1]:
                name = test["name"] + (f"[pg{majors[server]}]" if program in _VERSIONED else "")
                item = UnitTest.from_parent(self, name=f"{program}::{name}", test=test, pg_bin=server)
                item.add_marker(_VERSIONED.get(program, "every_version"))
                yield item
