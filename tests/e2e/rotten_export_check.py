"""An earlier release signs an export of a rotten archive, and imports it.

It needs that release's program, so it is not part of the suite:

    PGDIODE_OLD=/path/to/pgdiode pytest tests/e2e/rotten_export_check.py
"""

import os
import shutil

from files_tools import DAMAGE, builds, flip
from kits.outages import export
from story import assert_mirrored, newest_row, wait_for_cause


def test_mirrors_stay_open_and_a_sound_import_ends_the_halt(halted, monkeypatch):
    h, missing = halted
    (mirror,), receiver = h.mirrors, h.receivers[0]

    def as_old(node, *arguments):
        old = shutil.copy(os.environ["PGDIODE_OLD"], node.site.home / "pgdiode-old")
        with monkeypatch.context() as patch:
            patch.setattr(type(node.site), "program", lambda *_: old)
            node.run(*arguments)

    wal = h.primary.home / "data/pg_wal"
    name, offset = h.primary.sql("SELECT * FROM pg_walfile_name_offset(%s::pg_lsn + 3000100)", missing[1])[0]
    bad = h.sender.site.home / "bad.pgdiode"
    flip(wal / name, offset)
    as_old(h.sender, "export", *missing, "--wal-dir", wal, "--out", bad)
    flip(wal / name, offset)

    verify = [h.sender.site.program("pgdiode"), "verify", "--keys", h.key_file("sender"), bad]
    assert "fails its CRC" in h.sender.site.run(verify, check=False).stdout
    assert "nothing was imported" in receiver.run("import", bad, check=False).stderr

    as_old(receiver, "import", bad)
    mirror.wait_until(lambda status: "signed from damaged WAL" in status["reason"], "name the cause")
    wait_for_cause(mirror, "halted", "gap")
    assert newest_row(mirror) == 1
    receiver.run("import", export(h, missing))
    assert_mirrored(h)
    assert builds(mirror) == 1 and DAMAGE not in mirror.log()
