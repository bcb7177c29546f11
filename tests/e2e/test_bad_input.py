"""Input that is far too large, or that would pass for something else, gets a short and clear answer."""

import hashlib
import http.server
import json
import subprocess
import threading

import pytest

from lab import build
from lab.waiting import wait_for

_DOTS = "a." * 249 + "a"


def run(*arguments, megabytes=1000):
    command = ["prlimit", f"--data={megabytes << 20}", build.program("pgdiode"), *arguments]
    return subprocess.run(command, capture_output=True, text=True, timeout=120)


@pytest.mark.parametrize(
    "text, answer",
    [
        ("a." * 100_000 + "a = 1", "line 1: it has over 250 dots"),
        ("x = [" + "0," * 30_000_000 + "]", "is too large"),
        (f"[{_DOTS}]\n" + "x = [\n" + f"{{{_DOTS} = [\n" * 120 + "]}\n" * 120 + "]", "data_dir is missing"),
    ],
    ids=["dotted key", "array", "the deepest allowed"],
)
def test_a_huge_configuration_is_refused(tmp_path, text, answer):
    (tmp_path / "c.toml").write_text(text)
    done = run("logbook", "--config", tmp_path / "c.toml")
    assert done.returncode == 1 and answer in done.stderr


def test_a_logbook_may_be_larger_than_the_memory(tmp_path):
    previous = hashlib.sha256().hexdigest()
    with (tmp_path / "logbook").open("w") as file:
        for _ in range(10_000):
            line = json.dumps({"time": "t", "event": "halt", "text": "x" * 4000, "previous": previous})
            previous = hashlib.sha256(line.encode()).hexdigest()
            print(line, file=file)
    book = json.loads(run("logbook", "--json", tmp_path, megabytes=30).stdout)
    assert (len(book["entries"]), book["head"], book["altered_lines"]) == (10_000, previous, [])

    (tmp_path / "logbook").write_text("\n" * 40_000_000)
    done = run("logbook", tmp_path, megabytes=30)
    assert done.returncode == 1 and "is not a logbook" in done.stderr


@pytest.mark.parametrize("shape", ["keys", "objects"])
def test_a_huge_status_is_no_nodes(shape):
    if shape == "keys":
        rest = ",".join(f'"{n}":0' for n in range(2_000_000))
    else:
        rest = '"x":[' + "{}," * 9_000_000 + "{}]"
    body = f'{{"role":"mirror","state":"live",{rest}}}'.encode()

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            self.send_response(200)
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            self.wfile.write(body)

    with http.server.HTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.handle_request, daemon=True).start()
        done = run("status", "--timeout=60", f"127.0.0.1:{server.server_port}")
    assert "not a pgdiode node" in done.stdout + done.stderr


def test_the_plants_text_forges_no_line_and_commands_no_terminal(start_lab):
    h = start_lab(receivers=1).historian
    name = "eve\x1b[2J\n2030-01-01 00:00:00.000 info: forged"
    h.primary.sql(f'CREATE USER "{name}" SUPERUSER IN ROLE pgdiode_readers')
    mirror = h.mirrors[0]
    wait_for(lambda: "forged" in mirror.log(), "the refusal to be logged")
    assert "\x1b" not in mirror.log() and "\n2030" not in mirror.log()
