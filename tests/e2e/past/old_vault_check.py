"""A vault in which release 0.5.0 has lost a change gives no wrong row after the upgrade.

It needs that release's program, so it is not part of the suite:

    PGDIODE_OLD=/path/to/pgdiode pytest tests/e2e/past/old_vault_check.py
"""

import os
import shutil

import pytest
from kits.vaults import AMPS, change_just_before_a_snapshot, periods, promise_answer
from restore_tools import restore, restored_answers, wait_until_kept
from story import commit

from lab import wait_for
from lab.past import Refused
from lab.site import Site

# The lab's templates are made by the new program.
pytestmark = pytest.mark.cold


def test_a_vault_with_a_wrong_snapshot_is_upgraded(new_lab, monkeypatch):
    program = Site.program

    def old_program(site, name):
        new = program(site, name)
        old = site.home / "bin/pgdiode-old"
        if not old.exists():
            shutil.copy(os.environ["PGDIODE_OLD"], old)
        return old if name == "pgdiode" else new

    monkeypatch.setattr(Site, "program", old_program)
    h = change_just_before_a_snapshot(new_lab)
    (mirror,) = h.mirrors
    commit(h)
    moment = wait_until_kept(h)
    assert restored_answers(h, moment, AMPS) == [1000, 1000]
    mirror.stop()
    vault = mirror.home / "data/vault"
    files, snapshots = set(vault.rglob("*")), periods(mirror)[0]["snapshots"]

    monkeypatch.setattr(Site, "program", program)
    assert restored_answers(h, moment, AMPS) == [2000, 2000]
    assert " passed: " in mirror.run("drill", f"--at={moment}").stdout
    drill = mirror.run("drill", f"--at={moment}", "--unproven", check=False)
    assert drill.returncode == 1 and "other rows in public.setpoints" in drill.stderr
    mirror.start()
    wait_for(lambda: periods(mirror)[0]["snapshots"] > snapshots, "a new snapshot", 120)
    assert files < set(vault.rglob("*")) and periods(mirror)[0]["unproven_spans"] == []
    mirror.site.run([mirror.site.program("pgdiode"), "verify", vault, "--keys", h.key_file("auditor")])

    for file in vault.rglob("*.copy"):  # As if it had expired.
        file.unlink()
    promise_answer(h, 2000, AMPS)
    assert "only with --unproven" in mirror.run("past").stdout
    with pytest.raises(Refused, match="only a snapshot that pgdiode 0.5.0 took"):
        restore(h, moment)
    assert "0.5.0 took" in mirror.run("drill", f"--at={moment}", check=False).stderr
    with restore(h, moment, "--unproven") as past:
        assert past.operator.value(AMPS) == 1000 and "unproven snapshot" in past.log()
    assert "from an unproven snapshot" in mirror.run("logbook").stdout
