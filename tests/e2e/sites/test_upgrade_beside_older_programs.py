"""An upgrade of the corporate side does not begin while a program older than 0.5.1 is heard."""

import json
import os
import subprocess
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest

from lab import build

FILES = {
    "mirror/north.toml": 'status_listen = "127.0.0.1:{}"\nkey_file = "none"\n',
    "site.toml": """machine.a.address = "127.0.0.1"
historian.north.number = 1
receiver = {{machines = "a", spool.quota_mb = 256, status_listen = "127.0.0.2:{0}"}}
mirror = {{machines = "a", status_listen = "127.0.0.1:{0}"}}
""",
}


@pytest.fixture(params=FILES)
def machine(request, tmp_path):
    """Yields the status of a mock mirror, and the environment of a machine with pgdiode that knows it."""
    status = {"role": "mirror", "historian": "north", "state": "live", "version": "0.5.1"}

    class Mirror(BaseHTTPRequestHandler):
        def do_GET(self):
            body = json.dumps(status).encode()
            self.send_response_only(200)
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            self.wfile.write(body)

    installed = tmp_path / "usr/bin/pgdiode"
    installed.parent.mkdir(parents=True)
    installed.symlink_to(build.program("pgdiode"))
    with ThreadingHTTPServer(("127.0.0.1", 0), Mirror) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        file = tmp_path / "etc/pgdiode" / request.param
        file.parent.mkdir(parents=True)
        file.write_text(FILES[request.param].format(server.server_port))
        path = f"{installed.parent}:{os.environ['PATH']}"
        yield status, {"PATH": path, "DPKG_ROOT": str(tmp_path), "DESTDIR": str(tmp_path)}
        server.shutdown()


def run(environment, *command):
    return subprocess.run(command, env=environment, capture_output=True, text=True, check=False)


def test_the_package_refuses_with_the_cure(machine):
    status, environment = machine
    preinst = ["sh", build.CHECKOUT / "packaging/preinst.sh"]
    for version in ("0.5.1", "0.5.10", "0.10.0", "1.0.0"):
        status["sender_version"] = version
        assert run(environment, *preinst, "upgrade").returncode == 0
    for old in (
        {"sender_version": "0.5.0"},
        {"sender_version": "0.4.0 or older"},
        {"sender_version": "0.5.1", "version": "0.5.0"},
    ):
        status.update(old)
        for action in ("upgrade", "2"):  # Those of dpkg and of rpm.
            done = run(environment, *preinst, action)
            assert done.returncode == 1 and "upgrade the corporate side to 0.5.1, then each" in done.stderr
    assert run(environment, *preinst, "abort-upgrade").returncode == 0


def test_an_installation_from_source_refuses_too(machine, tmp_path):
    status, environment = machine
    status["sender_version"] = "0.5.0"
    done = run(environment, "cmake", "--install", build.program("pgdiode").parent, "--prefix", "/usr")
    assert done.returncode != 0 and '"sender_version": "0.5.0"' in done.stderr
    assert [path.name for path in (tmp_path / "usr").rglob("*")] == ["bin", "pgdiode"]
    assert (tmp_path / "usr/bin/pgdiode").is_symlink()
