"""Links: their packets, their test and their ports."""

import contextlib
import ctypes
import json
import os
import subprocess

import pytest

from lab import ports
from lab.build import program

# Where the fields of a packet's header lie.
KEY_TAG, SESSION, COUNTER = slice(2, 6), slice(6, 18), slice(18, 24)
CLONE_NEWNET = 0x40000000
LIBC = ctypes.CDLL(None, use_errno=True)


@contextlib.contextmanager
def running(*command, ready):
    """Yields the process once it has written `ready`."""
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as process:
        try:
            assert ready in process.stderr.readline()
            yield process
        finally:
            process.kill()


def linktest(diode_options, sender_options):
    with ports.claim() as port:
        near, far = f"127.0.0.1:{port}", f"127.0.0.1:{port + 1}"
        diode = [program("pgdiode-diode"), "--listen", near, "--to", far, *diode_options.split()]
        command = [program("pgdiode"), "linktest"]
        with running(*diode, ready="listening"):
            with running(*command, "receive", "--listen", far, ready="Listening") as end:
                subprocess.run([*command, "send", "--to", near, *sender_options.split()], check=True)
                out, err = end.communicate(timeout=120)
                print(out, err)
                return end.returncode, out, err


def shell(script):
    environment = {"PATH": "/usr/sbin:/usr/bin:/sbin:/bin"}
    return subprocess.run(["sh", "-ec", script], check=True, stdout=subprocess.PIPE, env=environment).stdout


class Machine:
    """A network namespace with no name, so it ends with its last process. Within `with`, this thread and what
    it starts are inside."""

    def __init__(self, stack):
        self._outside = stack.enter_context(open("/proc/thread-self/ns/net"))
        if LIBC.unshare(CLONE_NEWNET) != 0:
            why = os.strerror(ctypes.get_errno())
            pytest.skip(f"a one-way port needs network namespaces, and so root with CAP_SYS_ADMIN: {why}")
        self._inside = stack.enter_context(open("/proc/thread-self/ns/net"))
        self.__exit__()
        self.path = f"/proc/{os.getpid()}/fd/{self._inside.fileno()}"
        self.run("ip link set lo up")

    def __enter__(self):
        assert LIBC.setns(self._inside.fileno(), CLONE_NEWNET) == 0

    def __exit__(self, *error):
        assert LIBC.setns(self._outside.fileno(), CLONE_NEWNET) == 0

    def run(self, script):
        with self:
            return shell(script)

    def packets(self, direction):
        return json.loads(self.run("ip -json -s link show eth1"))[0]["stats64"][direction]["packets"]
