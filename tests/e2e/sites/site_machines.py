"""Throwaway machines in namespaces, with a corporate network and a fibre that carries nothing back.

Each has a copy-on-write root, a host name and a network of its own. They have no systemd and no sshd, so two
small scripts stand in for `systemctl` and `ssh`. test_setup_guide.py runs the services under a real systemd.
"""

import contextlib
import subprocess
from pathlib import Path

import psutil
from isolation import run
from machine import Machine

from lab import wait_for

PLANT = "plant"
CORPORATE = {"corp-a": 11, "corp-b": 12, "corp-c": 13}

# $1 is the machine's name, $2 the scratch directory and $3 its /mnt.
BOOT = """
mkdir "$2/$1" && cd "$2/$1" && mkdir upper work root
mount -t overlay overlay -o lowerdir=/,upperdir=upper,workdir=work root
for part in dev proc sys; do mount --rbind /$part root/$part; done
for part in dev/shm run tmp; do mount -t tmpfs tmpfs root/$part; done
mkdir -p root/media/usb root/run/{machines,postgresql} && chown postgres root/run/postgresql
mount --bind ../usb root/media/usb && mount --bind ../machines root/run/machines && mount --bind "$3" root/mnt
hostname "$1" && echo "127.0.0.1 localhost $1" >root/etc/hosts && ip link set lo up
cd root && pivot_root . . && umount --lazy . && cd /
echo $$ >"/run/machines/$1" && exec sleep infinity
"""

# The first process of a PID namespace, whose end is that of all the machines.
INIT = """
mount -t tmpfs -o size=100g,mode=755 tmpfs "$2" && mkdir "$2"/{usb,machines}
for name in "${@:4}"; do unshare --mount --net --uts --ipc bash -ec "$1" boot "$name" "$2" "$3" & done
wait
"""

STAND_INS = {
    "ssh": """#!/bin/bash
while [[ $1 == -* ]]; do shift; done
[[ -e /run/machines/$1 ]] || exit 255
exec nsenter --target "$(</run/machines/$1)" --mount --net --uts --ipc sh -c "${*:2}"
""",
    "systemctl": """#!/bin/bash
unit=${*: -1}
as_service() { exec env -i "PATH=$PATH" setpriv --reuid=pgdiode --regid=pgdiode --clear-groups \\
  $(sed -n "s/^$1=//p" "/lib/systemd/system/$unit.service"); }
running() { [[ -e /run/$unit.pid && -e /proc/$(</run/$unit.pid) ]]; }
start() {
  (umask 077; cd /; as_service ExecStart) </dev/null &>>"/var/log/$unit.log" &
  echo $! >"/run/$unit.pid"
}
case "${*:1:$#-1}" in
  enable) ;;
  "is-active --quiet") running ;;
  start | "enable --now") running || start ;;
  reload) as_service ExecReload ;;
  reload-or-restart) if running; then as_service ExecReload; else start; fi ;;
  stop) kill "$(</run/$unit.pid)"; while running; do sleep 0.05; done ;;
  *) exit 1 ;;
esac
""",
}


def _plug(machine, device, bridge, address):
    outer = f"{bridge}{address.rpartition('.')[2]}"
    run(*f"ip link add {outer} up master {bridge} type veth peer name {device} netns {machine.init}".split())
    machine.run(f"ip link set {device} up; ip address add {address}/24 brd + dev {device}")


def _connect(machines):
    """The caller's own network has 10.1.0.254 on the corporate side, and 10.9.0.254 on the plant's."""
    for bridge in ("lan", "fibre", "yard"):
        run("ip", "link", "add", bridge, "up", "type", "bridge")
    run(*"ip address add 10.1.0.254/24 dev lan".split())
    run(*"ip address add 10.9.0.254/24 dev yard".split())
    _plug(machines[PLANT], "eth0", "yard", "10.9.0.1")
    _plug(machines[PLANT], "eth1", "fibre", "10.0.0.1")
    for name, number in CORPORATE.items():
        _plug(machines[name], "eth0", "lan", f"10.1.0.{number}")
        _plug(machines[name], "eth1", "fibre", f"10.0.0.{number}")
        machines[name].run(
            f"tc qdisc add dev eth1 root pfifo limit 0; ln -s {name} /run/machines/10.1.0.{number}"
        )


@contextlib.contextmanager
def site_machines(scratch, media):
    """Yields the machines by name. The caller must be in a network namespace of its own."""
    scratch.mkdir()
    names = [PLANT, *CORPORATE]
    isolated = ["unshare", "--pid", "--fork", "--kill-child", "--mount-proc"]
    init = ["env", "-i", "PATH=/usr/sbin:/usr/bin", "bash", "-ec", INIT, "init", BOOT, scratch, media, *names]
    spawner = psutil.Popen(["setpriv", "--pdeathsig=KILL", *isolated, *init], stdin=subprocess.DEVNULL)
    machines = {}

    def booted():
        assert spawner.poll() is None, "the machines did not boot"
        for process in spawner.children(recursive=True):
            with contextlib.suppress(psutil.Error):
                if process.name() == "sleep":
                    name = Path(f"/proc/{process.pid}/root/etc/hosts").read_text().split()[-1]
                    machines[name] = Machine(process.pid)
        return len(machines) == len(names)

    try:
        wait_for(booted, "the machines to boot", 120, interval=0.2)
        for machine in machines.values():
            for name, script in STAND_INS.items():
                machine.write(f"/usr/local/bin/{name}", script, mode=0o755)
        _connect(machines)
        yield machines
    finally:
        for name, machine in machines.items():
            print(f"--- {name}\n", machine.attempt("tail -n 60 /var/log/pgdiode-*.log").stdout)
        first = spawner.children() if spawner.poll() is None else []
        for process in first:
            process.kill()
        spawner.wait()
