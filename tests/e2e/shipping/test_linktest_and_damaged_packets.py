"""A diode that damages packets loses them, and `linktest` must budget for that."""

import contextlib
import itertools
import socket
import struct
import subprocess
import tomllib

import pytest
from kits.links import running
from steps import missed, repeating
from verdict import promise

from lab.build import program

HOST, NEAR, FAR = "127.0.0.1", 7001, 7002  # The test has a network to itself.


def checksum(header, payload):
    pseudo = socket.inet_aton(HOST) * 2 + struct.pack("!HH", socket.IPPROTO_UDP, 8 + len(payload))
    words = pseudo + header + payload + bytes(len(payload) % 2)
    return 0xFFFF - int.from_bytes(words, "big") % 0xFFFF


@contextlib.contextmanager
def diode(damages):
    """It drops every tenth packet, or else flips a bit of it, so that its UDP checksum is wrong."""
    count = itertools.count(1)
    with (
        socket.socket(type=socket.SOCK_DGRAM) as inlet,
        socket.socket(type=socket.SOCK_RAW, proto=socket.IPPROTO_UDP) as outlet,
    ):
        inlet.bind((HOST, NEAR))
        inlet.settimeout(0.1)

        def forward():
            with contextlib.suppress(TimeoutError):
                payload = bytearray(inlet.recv(65536))
                header = struct.pack("!HHH", NEAR, FAR, 8 + len(payload))
                header += struct.pack("!H", checksum(header, payload))
                if next(count) % 10 == 0:
                    if not damages:
                        return
                    payload[-1] ^= 1
                outlet.sendto(header + payload, (HOST, 0))

        with repeating(forward, 0):
            yield


@pytest.mark.parametrize("damages", [False, True])
def test_the_settings_cover_a_link_that_loses_a_tenth(own_network, damages):
    command = [program("pgdiode"), "linktest"]
    receive = [*command, "receive", "--listen", f"{HOST}:{FAR}"]
    with diode(damages), running(*receive, ready="Listening") as end:
        subprocess.run([*command, "send", f"--to={HOST}:{NEAR}", "--rate-mbit=4", "--seconds=8"], check=True)
        report, complaint = end.communicate(timeout=120)
    if end.returncode != 0:
        missed(complaint)
    promise(tomllib.loads(report)["link"]["loss_percent"] >= 8, report)
