"""A throwaway copy of this machine that boots its own systemd, with a network of its own."""

import contextlib
import fcntl
import os
import re
import shutil
import signal
import subprocess
from pathlib import Path

import psutil

from lab.build import CHECKOUT
from lab.waiting import wait_for

# What a plant has before pgdiode comes.
PLANT_DATABASE = """
CREATE ROLE collector LOGIN;
CREATE DATABASE historian OWNER collector;
REVOKE CONNECT ON DATABASE historian FROM PUBLIC;
\\connect historian
SET ROLE collector;
CREATE TABLE readings AS SELECT n % 100 AS tag, n::float8 AS value FROM generate_series(1, 100000) n;
CREATE TABLE marks (n int);
"""

# Changes go to memory, so nothing that is installed there reaches the real machine.
BOOT = """
for group in "${@:3}"; do echo $$ >"$group/cgroup.procs"; done
mount -t tmpfs tmpfs /run && mount -t tmpfs tmpfs "$1" && cd "$1" && mkdir upper work root
mount -t overlay overlay -o lowerdir=/,upperdir=upper,workdir=work root
mkdir -p root/etc/sudoers.d && echo "Defaults env_keep += PGDIODE_MACHINE" >root/etc/sudoers.d/machine
exec systemd-nspawn --quiet --boot --directory=root --private-network --register=no --keep-unit \\
  --link-journal=no --console=passive --machine="pgdiode-test-$$" --bind-ro="$2:/mnt" \\
  --system-call-filter='landlock_create_ruleset landlock_add_rule landlock_restrict_self' \\
  -- --unit=basic.target --show-status=no systemd.mask=timers.target "systemd.setenv=PGDIODE_MACHINE=$$"
"""


def code_blocks(page, heading=""):
    """The language and text of each fenced block in a page of the manual, from `heading` on."""
    text = (CHECKOUT / "docs" / page).read_text()
    start = text.index(heading)
    return re.findall(r"^```(\w+)\n(.*?)^```", text[start:], re.M | re.S)


def package_media(directory, kind="deb"):
    """Returns a new directory that holds the package, and what comes with it."""
    media = directory / "media"
    media.mkdir(mode=0o755)
    with open(CHECKOUT / "scripts/package") as script:
        fcntl.flock(script, fcntl.LOCK_EX)  # Every test builds it in the same place.
        built = subprocess.run([script.name, kind], check=True, stdout=subprocess.PIPE, text=True)
        for suffix in ("", ".cdx.json", ".sha256"):
            shutil.copy(built.stdout.strip() + suffix, media)
    return media


def cgroup_roots():
    """Those in which systemd keeps track of its services."""
    top = Path("/sys/fs/cgroup")
    return [root for root in (top, top / "unified", top / "systemd") if (root / "cgroup.procs").exists()]


class Machine:
    def __init__(self, init):
        self.init = init

    def attempt(self, script, user="root", **environment):
        environment = {"PGDIODE_MACHINE": self.init, **environment}  # It has no network card.
        settings = [f"{name}={value}" for name, value in environment.items()]
        enter = ["nsenter", "--all", f"--target={self.init}", "runuser", "-u", user, "--"]
        clean = ["env", "-i", "--chdir=/mnt", "PATH=/usr/local/bin:/usr/sbin:/usr/bin", *settings]
        return subprocess.run(
            [*enter, *clean, "bash", "-euo", "pipefail", "-c", script],
            stdin=subprocess.DEVNULL,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
            timeout=600,
        )

    def read(self, path):
        return Path(f"/proc/{self.init}/root{path}").read_text()

    def write(self, path, text, mode=0o644):
        file = Path(f"/proc/{self.init}/root{path}")
        file.write_text(text)
        file.chmod(mode)

    def run(self, script, **options):
        done = self.attempt(script, **options)
        print(f"$ {script}\n{done.stdout}")
        assert done.returncode == 0, f"{script}\n{done.stdout}"
        return done.stdout.strip()


@contextlib.contextmanager
def booted(scratch, media):
    """`media` is its /mnt, where commands begin."""
    scratch.mkdir()
    groups = [root / f"pgdiode-test-{os.getpid()}" for root in cgroup_roots()]
    for group in groups:
        group.mkdir()
    command = ["unshare", "--mount", "bash", "-ec", BOOT, "boot", scratch, media, *groups]
    spawner = psutil.Popen(command, stdin=subprocess.DEVNULL)

    def up():
        assert spawner.poll() is None, "the machine did not boot"
        for child in spawner.children():
            with contextlib.suppress(psutil.Error):
                if child.name() == "systemd":
                    machine.init = child.pid
                    return machine.attempt("systemctl is-active basic.target").returncode == 0
        return False

    machine = Machine(None)
    try:
        wait_for(up, "systemd to start", 120)
        yield machine
    finally:
        if machine.init and spawner.poll() is None:
            print(machine.attempt("journalctl --no-pager -n 100 -u 'pgdiode-*'").stdout)
            os.kill(machine.init, signal.SIGKILL)
        else:
            spawner.kill()
        spawner.wait()
        for group in groups:
            for directory, _, _ in os.walk(group, topdown=False):
                os.rmdir(directory)
