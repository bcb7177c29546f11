"""Disks, networks and uptimes of a test's own. Each skips the test unless root can have them."""

import contextlib
import ctypes
import fcntl
import os
import shutil
import struct
import subprocess
import tempfile
import time
import uuid
from pathlib import Path

import pytest

from lab import wait_for

_LIBC = ctypes.CDLL(None, use_errno=True)
_CLONE_FS = 0x200
_NAMESPACES = {"mnt": 0x20000, "net": 0x40000000}
_FIFREEZE, _FITHAW = 0xC0045877, 0xC0045878
_EXT4_IOC_SHUTDOWN, _FLUSH_NOTHING = 0x8004587D, struct.pack("I", 2)


def run(*command, check=True):
    environment = {"PATH": "/usr/sbin:/usr/bin:/sbin:/bin"}
    return subprocess.run(command, check=check, stdout=subprocess.PIPE, text=True, env=environment)


def run_or_skip(*command):
    if run("sh", "-c", '"$@"', "sh", *command, check=False).returncode != 0:
        pytest.skip(f"this needs root, on a machine where {command[0]} works")


@contextlib.contextmanager
def unshared(kind):
    """Within the block, this thread and what it starts are in a new namespace."""
    directory = os.getcwd()
    with open(f"/proc/thread-self/ns/{kind}") as outside:
        if _LIBC.unshare(_NAMESPACES[kind]) != 0:
            why = os.strerror(ctypes.get_errno())
            pytest.skip(f"this needs a namespace, and so root with CAP_SYS_ADMIN: {why}")
        try:
            run(*{"mnt": "mount --make-rprivate /", "net": "ip link set lo up"}[kind].split())
            yield
        finally:
            # A thread cannot leave its mounts while it shares its root directory with threads that it began.
            assert _LIBC.unshare(_CLONE_FS) == 0
            assert _LIBC.setns(outside.fileno(), _NAMESPACES[kind]) == 0
            os.chdir(directory)


class Disks:
    """Each is removed when `stack` is closed."""

    def __init__(self, stack):
        self._stack = stack

    def in_memory(self, megabytes):
        """Returns where it is mounted."""
        path = self._mount_point()
        run_or_skip("mount", "-t", "tmpfs", "-o", f"size={megabytes}m,mode=755", "disk", path)
        self._stack.callback(run, "umount", "--lazy", path)
        return path

    def ext4(self, megabytes, path=None):
        # Its image is in memory, so that freezing and syncing it never wait for other tests' writes.
        disk = Ext4(self.in_memory(megabytes + 1) / "image", megabytes, path or self._mount_point())
        self._stack.callback(disk.remove)
        return disk

    def _mount_point(self):
        # The lab's user may be unable to reach pytest's directories.
        path = Path(tempfile.mkdtemp(prefix="pgdiode-disk-", dir="/var/tmp"))
        self._stack.callback(shutil.rmtree, path)
        return path


class Ext4:
    """A file system on a loop device, which can hang, fail or lose power."""

    def __init__(self, image, megabytes, path):
        self.path = path
        self._mount = ["mount", "-o", "loop,errors=remount-ro", image, path]
        run("truncate", f"--size={megabytes}M", image)
        run_or_skip("mkfs.ext4", "-q", image)
        run_or_skip(*self._mount)
        (path / "lost+found").rmdir()
        self._device = path.stat().st_dev

    def freeze(self):
        self._order(_FIFREEZE)

    def thaw(self):
        with contextlib.suppress(OSError):  # It is not frozen.
            self._order(_FITHAW)

    def fail(self):
        """What ext4 does by itself after an I/O error: it refuses all writes."""
        device = Path(f"/sys/dev/block/{os.major(self._device)}:{os.minor(self._device)}").resolve()
        Path("/sys/fs/ext4", device.name, "trigger_fs_error").write_text("1")

    def sync(self):
        run("sync", "--file-system", self.path)

    def cut_power(self):
        self._order(_EXT4_IOC_SHUTDOWN, _FLUSH_NOTHING)

    def remount(self):
        wait_for(lambda: not run("umount", self.path, check=False).returncode, "a free disk", interval=0.1)
        run(*self._mount)
        self._device = self.path.stat().st_dev

    def remove(self):
        if self.path.is_mount():
            self.thaw()
            run("umount", "--lazy", self.path)

    def _order(self, *request):
        directory = os.open(self.path, os.O_RDONLY)
        try:
            assert os.fstat(directory).st_dev == self._device, "that would reach the machine's own disk"
            fcntl.ioctl(directory, *request)
        finally:
            os.close(directory)


class SeparateMachine:
    """From its next start, a node has an uptime and a boot id of its own. This stands in for its `site`."""

    def __init__(self, node, uptime):
        run_or_skip("unshare", "--mount", "--time", "true")
        self._site, command = node.site, node.command
        boot_id, offset = node.home / "boot_id", int(uptime - time.monotonic())
        boot_id.write_text(f"{uuid.uuid4()}\n")
        group = self._site.popen_arguments()["group"]
        node.site = self
        node.command = lambda: [
            *("unshare", "--mount", "--time", f"--monotonic={offset}", f"--boottime={offset}"),
            *("sh", "-c", 'mount --bind "$0" /proc/sys/kernel/random/boot_id && exec "$@"', boot_id),
            *("setpriv", f"--reuid={self._site.uid}", f"--regid={group}", "--clear-groups"),
            *("env", f"LD_PRELOAD={node._environment.get('LD_PRELOAD', '')}", *command()),
        ]

    def popen_arguments(self, LD_PRELOAD=None, **variables):
        arguments = self._site.popen_arguments(**variables)
        return {key: arguments[key] for key in ("env", "cwd", "stdin")}

    def __getattr__(self, name):
        return getattr(self._site, name)
