"""Builds, lints and tests. Other arguments go to pytest."""

import argparse
import contextlib
import ctypes
import dataclasses
import os
import shutil
import signal
import sys
import time
from pathlib import Path

import psutil

from checks import cpu_account

_PR_SET_CHILD_SUBREAPER = 36
_GRACE_S = 30  # How long interrupted tests may take to remove their labs.
_REPORTS = Path("build/checks")
# What --quick builds. That leaves out the fuzz targets and the benchmarks.
_QUICK_TARGETS = "unit_tests raptorq_vectors pgdiode pgdiode-sim pgdiode-diode pgdiode-load pgdiode-bad-disk"


@dataclasses.dataclass
class Stage:
    name: str
    command: list[str]
    # If set, the stage writes there, and gets only the processor time that nothing else wants.
    background_log: Path | None = None
    # sudo needs the terminal, which a session of its own would not have.
    own_session: bool = True
    passed: bool = False
    seconds: float = 0
    cpu_seconds: float = 0

    def start(self) -> int:
        if not self.background_log:
            return self._spawn(self.command, [])
        flags = os.O_WRONLY | os.O_CREAT | os.O_TRUNC
        pid = self._spawn(
            ["chrt", "--idle", "0", *self.command],
            [(os.POSIX_SPAWN_OPEN, 1, self.background_log, flags, 0o644), (os.POSIX_SPAWN_DUP2, 1, 2)],
        )
        # Where Linux shares the processors out by session, only the session's own priority counts.
        with contextlib.suppress(OSError):
            Path(f"/proc/{pid}/autogroup").write_text("19")
        return pid

    def _spawn(self, command: list[str], files: list[tuple[object, ...]]) -> int:
        return os.posix_spawnp(
            command[0],
            command,
            os.environ,
            file_actions=files,
            setsid=self.own_session,
            setsigdef=[signal.SIGINT, signal.SIGPIPE, signal.SIGXFSZ],
        )


def run_side_by_side(stages: list[Stage]) -> None:
    print("==", " and ".join(stage.name for stage in stages), flush=True)
    began = time.monotonic()
    running = {stage.start(): stage for stage in stages}
    while running:
        ended = os.waitid(os.P_ALL, 0, os.WEXITED | os.WNOWAIT)  # Adopted orphans come here too.
        assert ended
        test = cpu_account.test_of_process(ended.si_pid)
        pid, status, usage = os.wait4(ended.si_pid, 0)
        if stage := running.pop(pid, None):
            stage.passed = status == 0
            stage.seconds = time.monotonic() - began
            stage.cpu_seconds += usage.ru_utime + usage.ru_stime
        elif test is not None:
            cpu_account.charge(_REPORTS, test, usage.ru_utime + usage.ru_stime)
            stages[-1].cpu_seconds += usage.ru_utime + usage.ru_stime  # The tests.
    for stage in stages:
        if stage.background_log:
            print(f"== {stage.name} said:\n{stage.background_log.read_text() or 'nothing'}", flush=True)


def end_descendants() -> None:
    """Interrupts all that we started, and kills what outlasts the grace or a second Ctrl-C."""

    def signal_all(number: signal.Signals) -> list[psutil.Process]:
        processes: list[psutil.Process] = psutil.Process().children(recursive=True)
        for process in processes:
            with contextlib.suppress(psutil.Error):
                process.send_signal(number)
        return processes

    with contextlib.suppress(KeyboardInterrupt):
        psutil.wait_procs(signal_all(signal.SIGINT), _GRACE_S)
    while left := signal_all(signal.SIGKILL):
        psutil.wait_procs(left, 1)


def report(stages: list[Stage], seconds: float) -> None:
    print("== Where the time went")
    for stage in stages:
        print(f"{stage.name:8} {stage.seconds:6.0f} s {stage.cpu_seconds:7.0f} CPU s")
    print(f"{'in all':8} {seconds:6.0f} s on {len(os.sched_getaffinity(0))} cores")
    tests = cpu_account.by_test(_REPORTS)
    (_REPORTS / "cpu.txt").write_text("".join(f"{seconds:.1f} {test}\n" for seconds, test in tests))
    print(cpu_account.table(tests), end="")
    with contextlib.suppress(FileNotFoundError):
        print((_REPORTS / "summary.txt").read_text(), end="")
    failed = [stage.name for stage in stages if not stage.passed]
    print(f"FAILED: {', '.join(failed)}" if failed else "All passed.")


def main() -> int:
    parser = argparse.ArgumentParser("scripts/test", description=__doc__, allow_abbrev=False)
    extent = parser.add_mutually_exclusive_group()
    extent.add_argument("--quick", action="store_true", help="the unit tests, and one case for each promise")
    extent.add_argument("--full", action="store_true", help="also the long cases, and every version")
    arguments, for_pytest = parser.parse_known_args()

    # Labs' daemons outlive their parents. As their reaper, we can still find them.
    ctypes.CDLL(None).prctl(_PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0)
    for number in signal.SIGINT, signal.SIGTERM, signal.SIGHUP:
        signal.signal(number, signal.default_int_handler)
    shutil.rmtree(_REPORTS, ignore_errors=True)
    _REPORTS.mkdir(parents=True)

    pytest = [sys.executable, "-m", "pytest", "-p", "tools.checks.pool", "-p", "tools.checks.selection"]
    pytest += ["--extent", "quick" if arguments.quick else "full" if arguments.full else "usual"]
    if arguments.quick and (cores := len(os.sched_getaffinity(0))) < 8:
        pytest.append(f"--numprocesses={cores}")  # Nearly all are unit tests, which need only one core.
    pytest += [f"--reports={_REPORTS}", "--continue-on-collection-errors", *for_pytest]
    build = Stage("build", ["scripts/build", *(_QUICK_TARGETS.split() if arguments.quick else [])])
    first = [Stage("install", ["scripts/install", "test"], own_session=False), build]
    lint = ["scripts/lint"] if arguments.full else ["scripts/lint", "--spare-tests"]
    second = [] if arguments.quick else [Stage("lint", lint, _REPORTS / "lint.log")]
    began = time.monotonic()
    try:
        run_side_by_side(first)
        if build.passed:
            second.append(Stage("tests", pytest))
        else:
            print("No test runs, since the build failed.")
        run_side_by_side(second)
    except KeyboardInterrupt:
        return 130
    finally:
        end_descendants()
    report(first + second, time.monotonic() - began)
    return 0 if all(stage.passed for stage in first + second) else 1


if __name__ == "__main__":
    sys.exit(main())
