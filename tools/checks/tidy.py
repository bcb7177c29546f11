"""Runs clang-tidy over C++ files, but not over those that have passed as they are.

A newer clang-tidy is faster than Debian's, but some of its checks have grown stricter. So Debian's has the
last word on whatever the newer one finds, and code is held to one standard with or without it.

A pass is remembered under a digest of the program, its configuration, the file and its compile commands,
with a digest of each header that was read. Paths are relative, so checkouts share their passes.
"""

import argparse
import functools
import hashlib
import json
import os
import re
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

_DEBIANS = "clang-tidy"
_HEADER_LINE = re.compile(r"^\.+ (.*)\n", re.MULTILINE)  # As -H prints it.
# What g++ needs for precompiled headers. They would hide a missing #include, and clang cannot read them.
_PRECOMPILED = re.compile(r" -Winvalid-pch| -include \S+/cmake_pch\.hxx| --param=ggc-\S+")
_STAND_INS = Path(__file__).resolve().with_name("tidy_include")  # For some third-party headers.
_FINDING = re.compile(r"^(.*: error: .*) \[([\w.-]+)(?:,[\w.,-]+)?\]$", re.MULTILINE)
_TEST_CODE = re.compile(r"^tests/|_(test|bench|fuzz)\.cc$")
_NOISE = re.compile(r"^\d+ warnings? generated\.\n", re.MULTILINE)


def _digest(text: str) -> str:
    return hashlib.sha256(text.encode()).hexdigest()


@functools.cache
def _file_digest(path: str) -> str | None:
    try:
        return hashlib.sha256(Path(path).read_bytes()).hexdigest()
    except FileNotFoundError:
        return None


def _checks_to_confirm(run: subprocess.CompletedProcess[str]) -> list[str]:
    """The option that limits clang-tidy to the checks that failed in `run`, or no option if all must run."""
    checks = {check for _, check in _FINDING.findall(run.stdout)}
    # A crash or a compile error ends a run early. The analyser's checks have other names in other versions.
    if run.returncode != 1 or not checks or "clang-diagnostic-error" in checks:
        return []
    if any(check.startswith("clang-analyzer-") for check in checks):
        return []
    # clang-tidy refuses to run with nothing but the compiler's warnings, so one cheap check is always added.
    return [f"--checks=-*,clang-diagnostic-*,misc-unused-alias-decls,{','.join(sorted(checks))}"]


class Tidy:
    """The working directory must be the checkout. `scratch` is an empty directory."""

    def __init__(
        self, fast: str | None, build: Path, cache: Path, scratch: Path, analyse_tests: bool
    ) -> None:
        self._began = time.time()
        self._analyse_tests = analyse_tests
        self._overruled: set[tuple[str, str]] = set()  # The newer one's findings that Debian's has let pass.
        self._fast = fast
        self._cache = cache
        self._scratch = scratch
        versions = [
            subprocess.check_output([each, "--version"], text=True) for each in (_DEBIANS, fast) if each
        ]
        self._settings = [*versions, _file_digest(".clang-tidy"), _file_digest(__file__)]
        self._flags: dict[str, list[str]] = {}
        entries = json.loads((build / "compile_commands.json").read_text())
        for entry in entries:
            entry["command"] = _PRECOMPILED.sub("", entry["command"])
            flags = re.sub(r" -[oc] \S+", "", entry["command"]).replace(os.getcwd(), ".")
            self._flags.setdefault(self._relative(entry["file"]), []).append(flags)
        (scratch / "compile_commands.json").write_text(json.dumps(entries))

    def check(self, file: str) -> str | None:
        """Returns what clang-tidy said if `file` fails, and None if it passes."""
        file = self._relative(file)
        # For a file without a compile command, clang-tidy borrows that of another.
        flags = self._flags.get(file) or {each for listed in self._flags.values() for each in listed}
        options = [] if self._analyse_tests or not _TEST_CODE.search(file) else ["--checks=-clang-analyzer-*"]
        key = [self._settings, options, sorted(flags), file, _file_digest(file)]
        passes = self._cache / _digest(json.dumps(key))
        for earlier in passes.glob("*.json"):
            if all(_file_digest(path) == digest for path, digest in json.loads(earlier.read_text()).items()):
                return None

        run = self._run(self._fast or _DEBIANS, file, *options)
        headers = _HEADER_LINE.findall(run.stderr)
        passed = run.returncode == 0
        if self._fast and not passed:
            findings, fewer = set(_FINDING.findall(run.stdout)), _checks_to_confirm(run)
            # A finding in a header comes again with each file that includes it.
            passed = bool(fewer) and findings <= self._overruled
            if not passed:
                run = self._run(_DEBIANS, file, *(fewer or options))
                headers += _HEADER_LINE.findall(run.stderr)
                if passed := run.returncode == 0:
                    self._overruled |= findings
        if not passed:
            said = run.stdout + _NOISE.sub("", _HEADER_LINE.sub("", run.stderr))
            return f"{said}clang-tidy failed on {file}"
        self._remember(passes, {file, *map(self._relative, headers)})
        return None

    def _run(self, program: str, file: str, *options: str) -> subprocess.CompletedProcess[str]:
        command = [program, "-p", str(self._scratch), "--quiet", "--extra-arg=-H"]
        # g++ checks fmt's format strings, so the analyser need not step through that.
        command += ["--extra-arg=-DFMT_CONSTEVAL=", f"--extra-arg=-isystem{_STAND_INS}", *options, file]
        return subprocess.run(command, capture_output=True, text=True, errors="replace")

    def _remember(self, passes: Path, inputs: set[str]) -> None:
        listing = json.dumps({path: _file_digest(path) for path in sorted(inputs)})
        if not all(os.path.exists(path) and os.stat(path).st_ctime < self._began for path in inputs):
            return  # The digest may not be of what clang-tidy read.
        passes.mkdir(parents=True, exist_ok=True)
        with tempfile.NamedTemporaryFile("w", dir=passes, delete=False) as new:
            new.write(listing)
        os.replace(new.name, passes / f"{_digest(listing)}.json")

    @staticmethod
    @functools.cache
    def _relative(path: str) -> str:
        return os.path.realpath(path).removeprefix(os.getcwd() + "/")


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--fast", help="a newer clang-tidy, to run first")
    parser.add_argument("--build", type=Path, required=True)
    parser.add_argument("--cache", type=Path, required=True)
    parser.add_argument("--jobs", type=int, required=True)
    parser.add_argument("--spare-tests", action="store_true", help="run no analyser on the code of tests")
    parser.add_argument("files", nargs="+")
    arguments = parser.parse_args()

    # The analyser chases pointers through hundreds of megabytes, which huge pages speed up.
    os.environ["GLIBC_TUNABLES"] = "glibc.malloc.hugetlb=1:glibc.malloc.top_pad=67108864"
    failed = False
    with tempfile.TemporaryDirectory() as scratch, ThreadPoolExecutor(arguments.jobs) as pool:
        tidy = Tidy(
            arguments.fast, arguments.build, arguments.cache, Path(scratch), not arguments.spare_tests
        )
        for complaint in filter(None, pool.map(tidy.check, arguments.files)):
            print(complaint, flush=True)
            failed = True
    return int(failed)


if __name__ == "__main__":
    sys.exit(main())
