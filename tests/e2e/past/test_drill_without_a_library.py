"""A drill passes a sound vault, even if this machine cannot print all of its values."""

import shutil
import subprocess
from pathlib import Path

import pytest
from restore_tools import KEEPS_PAST, past_answer, wait_until_kept
from small_labs import FOR_READERS, bring_up
from story import commit
from verdict import promise

VENDORS_TYPE = """
CREATE TYPE seg;
CREATE FUNCTION seg_in(cstring) RETURNS seg AS '{0}' LANGUAGE C STRICT IMMUTABLE;
CREATE FUNCTION seg_out(seg) RETURNS cstring AS '{0}' LANGUAGE C STRICT IMMUTABLE;
CREATE TYPE seg (internallength = 12, input = seg_in, output = seg_out);
CREATE TABLE tolerances AS SELECT '1..2'::seg"""


@pytest.mark.parametrize("installed", [True, False])
def test_a_drill_needs_no_library_of_a_database_that_nobody_reads(new_lab, installed):
    lab = new_lab(FOR_READERS, config=KEEPS_PAST)
    h, library = lab.historian, lab.site.home / "vendor.so"
    libraries = subprocess.check_output([h.primary.bin_dir / "pg_config", "--pkglibdir"], text=True).strip()
    shutil.copy(Path(libraries, "seg.so"), library)
    h.primary.sql("CREATE DATABASE vendor")
    with h.primary.connect(dbname="vendor") as session:
        session.execute(VENDORS_TYPE.format("seg" if installed else library))
    library.unlink()  # Only the plant's machine has it.
    commit(h)
    bring_up(lab)
    moment = wait_until_kept(h)
    assert not h.mirrors[0].status()["warnings"]
    assert past_answer(h, moment, "SELECT count(*) FROM public.notes") == 1
    drill = h.mirrors[0].run("drill", f"--at={moment}", check=False)
    promise(drill.returncode == 0, drill.stderr)
