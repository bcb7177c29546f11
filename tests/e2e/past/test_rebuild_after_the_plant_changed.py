"""A whole base copy and all the WAL since rebuild the plant."""

import platform
import re
import shutil
import subprocess
from pathlib import Path

import pytest
from burnt_plant import Fire
from kits.exports import said
from story import assert_mirrored, wait_for_copy
from verdict import promise

from lab import copies, plant, wait_for


def older_glibc(lab):
    """A directory with this machine's C library, renamed to an older version, and a postgres on it."""
    postgres, directory = lab.historian.primary.bin_dir / "postgres", lab.site.home / "older"
    directory.mkdir()
    libc = Path(re.search(r"(/\S+/libc\.so\.6)", subprocess.check_output(["ldd", postgres], text=True))[1])
    version = rb"(?<!_)%s\0" % re.escape(platform.libc_ver()[1].encode())
    (directory / libc.name).write_bytes(re.sub(version, b"2.30\0", libc.read_bytes()))
    (directory / "postgres").write_text(f'#!/bin/sh\nLD_LIBRARY_PATH={directory} exec {postgres} "$@"\n')
    (directory / "postgres").chmod(0o755)
    return directory


def test_after_an_update_of_the_plants_system(create_lab, monkeypatch):
    lab = create_lab(receivers=1)
    h = lab.historian
    primary, (mirror,), older, newer = h.primary, h.mirrors, older_glibc(lab), h.primary.bin_dir
    lab.site.run(["localedef", "-i", "en_US", "-f", "UTF-8", lab.site.home / "plant.utf8"])
    monkeypatch.setenv("LOCPATH", str(lab.site.home))
    primary.bin_dir = older
    primary.restart()
    primary.sql("CREATE DATABASE historian TEMPLATE template0 LOCALE 'plant.utf8'")
    lab.start()
    mirror.wait_until(lambda status: "by version 2.30" in str(status), "see the older system", 120)
    wait_for_copy(h)
    primary.bin_dir = newer
    primary.restart()
    primary.sql("ALTER DATABASE historian REFRESH COLLATION VERSION")
    mirror.wait_until(lambda status: "by version 2.30" not in str(status), "see the update", 120)
    assert_mirrored(h)

    fire = Fire(lab)
    fire.export()
    done = fire.restore(check=False)
    promise(done.returncode == 0, said(done))


@pytest.mark.long
def test_with_a_tablespace_made_as_the_copy_began(start_lab):
    """A busy plant's copy begins with a spread checkpoint, which takes minutes by default."""
    settings = {
        "shared_buffers": "2200MB",
        "checkpoint_timeout": "5min",
        "checkpoint_completion_target": 0.05,
    }
    lab = start_lab(receivers=1, primary_settings=settings)
    h = lab.historian
    primary, place = h.primary, lab.site.home / "second-disk"
    lab.site.run(["mkdir", place])
    first = wait_for_copy(h)
    for _ in range(132):
        primary.sql("SELECT pg_logical_emit_message(true, 'test', ''), pg_switch_wal()")
    copies.add_history(h, 3)
    h.sync(plant.PATIENCE)
    redo = "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'CheckpointWriteDelay'"
    h.sender.run("resend", "--copy")
    wait_for(lambda: primary.value(redo), "the copy's checkpoint")
    primary.sql(f"CREATE TABLESPACE second LOCATION '{place}'")
    primary.sql("CREATE TABLE more TABLESPACE second AS SELECT 1 AS n")
    wait_for(lambda: wait_for_copy(h) != first, "another copy", plant.PATIENCE)
    assert_mirrored(h)

    fire = Fire(lab)
    for directory in place.iterdir():
        shutil.rmtree(directory)
    fire.export()
    done = fire.restore(check=False)
    promise(done.returncode == 0, said(done))
    fire.start_primary()
    assert primary.sql("TABLE more") == [(1,)]
