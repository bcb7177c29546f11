"""`pgdiode linktest` across the test diode. link_survey_test.cc holds its arithmetic to exact figures."""

import re
import subprocess
import tomllib

import pytest
from kits.links import linktest, running

from lab import ports
from lab.build import program


@pytest.mark.timed
def test_the_settings_cover_a_known_link():
    # The fibre is so slow that a starved machine can still fill it, and no socket overflows.
    code, report, _ = linktest(
        "--rate-mbit 4 --queue-bytes 30000 --loss-percent 5 --burst-ms 400 --burst-mean-gap-ms 3000",
        "--rate-mbit 16 --seconds 20",
    )
    assert code == 0
    link = tomllib.loads(report)["link"]
    assert 1 <= link["rate_mbit"] <= 5.5  # The first step that is far too fast, whatever the jitter.
    assert 3 <= link["loss_percent"] <= 15
    assert link["burst_ms"] >= 400
    assert link["max_payload_bytes"] == 1472
    assert re.search(r"too fast\n#\n", report)


def test_a_small_mtu_is_named():
    code, report, complaint = linktest("--max-payload 1400 --burst-ms 0", "--rate-mbit 2 --seconds 3")
    assert (code, report) == (1, "")
    assert "but none of 1472" in complaint
    assert "--max-payload-bytes 1342" in complaint


def test_silence_is_explained():
    with ports.claim() as port:
        options = ["--listen", f"127.0.0.1:{port}", "--wait-seconds", "600"]
        with running(program("pgdiode"), "linktest", "receive", *options, ready="Listening") as end:
            end.terminate()
            _, complaint = end.communicate(timeout=60)
    assert end.returncode == 1
    assert "no probe arrived" in complaint
    assert "static neighbour entry" in complaint


@pytest.mark.parametrize("rate", ["0", "nan", "fast"])
def test_a_bad_rate_is_refused(rate):
    command = [program("pgdiode"), "linktest", "send", "--to", "127.0.0.1:9", "--rate-mbit", rate]
    refused = subprocess.run(command, capture_output=True, text=True)
    assert refused.returncode == 2
    assert "--rate-mbit: must be a number from 1 to 100000" in refused.stderr
