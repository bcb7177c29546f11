"""A lab's fleet file, and `pgdiode fleet` serving it."""

import contextlib
import json
import subprocess
import tomllib
import urllib.request
from collections.abc import Iterator
from pathlib import Path

from lab import build
from lab.historian import Historian
from lab.waiting import LabError, wait_for


def write_file(path: Path, listen: str, historians: dict[str, dict[str, list[str]]], hubs: list[str]) -> None:
    """`historians` gives each one's status addresses, under "receivers" and "mirrors"."""
    lines = [f'listen = "{listen}"', f"hubs = {json.dumps(hubs)}"]
    for name, nodes in historians.items():
        lines += ["", "[[historian]]", f"name = {json.dumps(name)}"]
        lines += [f"{role} = {json.dumps(addresses)}" for role, addresses in nodes.items()]
    path.write_text("\n".join(lines) + "\n")


def corporate_side(historian: Historian) -> dict[str, list[str]]:
    return {
        "receivers": [node.address(0) for node in historian.receivers],
        "mirrors": [node.address(0) for node in historian.mirrors],
    }


@contextlib.contextmanager
def serve(path: Path) -> Iterator[tuple[str, subprocess.Popen[bytes]]]:
    """Yields the page's address and its server, once that has asked every node."""
    url = f"http://{tomllib.loads(path.read_text())['listen']}/"
    direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    command: list[str | Path] = [build.program("pgdiode"), "fleet", "--config", path]
    log = path.with_suffix(".log")
    with log.open("ab") as output, subprocess.Popen(command, stderr=output) as process:

        def answers() -> bool:
            if process.poll() is not None:
                raise LabError(f"pgdiode fleet has ended:\n{log.read_text()}")
            with contextlib.suppress(OSError), direct.open(url + "health/alive", timeout=5):
                return True
            return False

        try:
            wait_for(answers, "the fleet page")
            yield url, process
        finally:
            process.kill()
