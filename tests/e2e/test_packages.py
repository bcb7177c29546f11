"""The RPM, what comes with a package, and the static program. test_setup_guide.py installs the .deb."""

import json
import os
import shutil
import socket
import subprocess

import pytest
from machine import booted, package_media

from lab import build, compare
from lab.waiting import LabError, wait_for

needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="only root can boot a machine, or chroot")

# Stands for a mirror's PostgreSQL, which needs a while to shut down once the mirror has been killed.
WITH_A_SERVER = """
(tail --pid=$$ --sleep-interval=0.1 -f /dev/null; sleep 1; touch /var/lib/pgdiode/shut-down) &
exec pgdiode fleet --config /usr/share/pgdiode/examples/fleet.toml
"""


def check_stops(machine):
    """A service can be stopped while it starts or reloads, and lets an orphan finish."""
    machine.run("mkdir /etc/systemd/system/pgdiode-fleet.service.d")

    def amend(settings):
        machine.write("/etc/systemd/system/pgdiode-fleet.service.d/test.conf", f"[Service]\n{settings}\n")
        machine.run("systemctl daemon-reload")

    def show(name):
        return machine.run(f"systemctl show -P {name} pgdiode-fleet")

    for delay, commands, state in (
        ("UnsetEnvironment=NOTIFY_SOCKET", ["start --no-block"], "start"),
        ("ExecReload=\nExecReload=-sleep infinity", ["start", "reload --no-block"], "reload"),
    ):
        amend(delay)
        for command in commands:
            machine.run(f"systemctl {command} pgdiode-fleet")
        wait_for(lambda state=state: show("SubState") == state, f"the state {state}")
        machine.run("systemctl stop pgdiode-fleet")
        assert show("Result") == "success"

    machine.write("/opt/with-a-server", WITH_A_SERVER)
    amend("ExecStart=\nExecStart=sh /opt/with-a-server\nRestart=no")
    machine.run("systemctl start pgdiode-fleet; systemctl kill --kill-whom=main --signal=KILL pgdiode-fleet")
    wait_for(lambda: show("SubState") == "failed", "the service to end")
    machine.run("test -e /var/lib/pgdiode/shut-down")
    amend("")


@needs_root
def test_the_rpm_is_described_and_installs_upgrades_and_removes_the_services(tmp_path):
    media = package_media(tmp_path, "rpm")
    (package,) = media.glob("*.rpm")
    checked = subprocess.check_output(["sha256sum", "--check", f"{package}.sha256"], cwd=media, text=True)
    assert checked == f"{package.name}: OK\n{package.name}.cdx.json: OK\n"
    bill = json.loads(package.with_suffix(".rpm.cdx.json").read_text())
    uses = {part["name"]: [use["value"] for use in part["properties"]] for part in bill["components"]}
    for header_only in ("libcli11-dev", "libexpected-dev", "nlohmann-json3-dev", "postgresql-server-dev-15"):
        assert uses[header_only] == ["headers"]
    assert uses["libpq5"] == uses["libc6"] == ["shared"] and "static" in uses["libgcc-12-dev"]
    assert "libgtest-dev" not in uses

    with booted(tmp_path / "machine", media) as machine:
        # Debian's packages are not in rpm's database.
        machine.run(f"rpm --install --nodeps {package.name}")
        services = {unit.name for unit in (build.program("pgdiode").parent / "packaging").glob("*.service")}
        assert set(machine.run("cd /usr/lib/systemd/system; ls pgdiode-*").split()) == services
        assert all("pgdiode" in path for path in machine.run("rpm --query --list pgdiode").split())
        assert machine.run("stat -c '%U %a' /etc/pgdiode/keys") == "pgdiode 700"
        machine.run("cp /usr/share/pgdiode/examples/fleet.toml /etc/pgdiode/")
        check_stops(machine)
        machine.run("systemctl start pgdiode-fleet")
        pid = "systemctl show -P MainPID pgdiode-fleet"
        before = machine.run(pid)
        machine.run(f"rpm --reinstall --nodeps {package.name}")
        wait_for(lambda: machine.attempt(pid).stdout.strip() not in (before, "0"), "a new process", 120)
        machine.run("rpm --erase pgdiode")
        assert machine.attempt("pgrep -u pgdiode").returncode == 1
        machine.run("test -e /etc/pgdiode/fleet.toml -a ! -e /usr/bin/pgdiode")


@needs_root
@pytest.mark.long
def test_the_static_sender_ships_from_an_empty_root_with_scram_and_tls(create_lab, cleanup):
    try:
        static = build.program("pgdiode-static")
    except LabError:
        pytest.skip("the build was not configured with PGDIODE_STATIC")
    lab = create_lab(receivers=1)
    h = lab.historian
    certificate, key = h.sender.home / "plant.crt", h.primary.home / "plant.key"
    request = "openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=127.0.0.1".split()
    lab.site.hand_over(lab.site.home)
    lab.site.run([*request, "-out", certificate, "-keyout", key])
    h.primary.configure({"ssl": "on", "ssl_cert_file": certificate, "ssl_key_file": key})
    h.primary.restart()
    strict = f"sslmode=verify-full sslrootcert={certificate} channel_binding=require"
    h.sender.configure({"primary.conninfo": f"{h.primary.sender_dsn} {strict}"})

    root = lab.site.home / "empty"
    root.mkdir()
    shutil.copy(static, root / "pgdiode")
    subprocess.run(
        ["cp", "-a", "--parents", h.sender.home, h.sender.config()["key_file"], root], cwd="/", check=True
    )
    systemd = cleanup.enter_context(socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM))
    systemd.bind("")
    systemd.settimeout(120)
    enter = [shutil.which("chroot"), f"--userspec={lab.site.uid}:{lab.site.uid}", root]
    command = [*enter, "/pgdiode", "send", "--config", h.sender.home / "pgdiode.toml"]
    sender = cleanup.enter_context(
        subprocess.Popen(command, env={b"NOTIFY_SOCKET": b"@" + systemd.getsockname()[1:]})
    )
    cleanup.callback(sender.kill)
    for node in (*h.receivers, h.proxy, *h.mirrors):
        node.start()

    assert systemd.recv(100) == b"READY=1"
    h.mirrors[0].wait_for_state("live")
    h.primary.sql("CREATE TABLE readings AS SELECT generate_series(1, 100000) n")
    assert compare.differences(h) == []
    sessions = (
        "SELECT DISTINCT ssl FROM pg_stat_ssl JOIN pg_stat_activity USING (pid) WHERE usename = 'pgdiode'"
    )
    assert h.primary.sql(sessions) == [(True,)]
    sender.terminate()
    assert sender.wait(60) == 0
