"""A small file is replaced by an older version of itself, which passes every check of its own."""

import contextlib
import re
import shutil
import struct
import subprocess

import pytest
from files_tools import (
    DAMAGE,
    ask,
    builds,
    commit_unhinted,
    file_of,
    fill,
    kill,
    mending,
    pgdata,
    recheck,
    settle,
    wait_for_right_answer,
)
from plant_tools import PATIENCE

from lab import wait_for

SETTINGS = {"max_prepared_transactions": 10, "track_commit_timestamp": "on"}
START = "entering standby mode"
# No answer depends on these. An older page map is still true as of its own LSN.
HARMLESS = re.compile(
    r".*_fsm|pg_stat/.*|pg_stat_tmp/.*|pg_logical/.*|pg_wal/.*|postmaster\..*|pgdiode\.pagemap"
)


def small_files(mirror):
    top = pgdata(mirror)
    found = (path for path in top.rglob("*") if path.is_file() and path.stat().st_size <= 1 << 20)
    return {str(path.relative_to(top)): path.read_bytes() for path in found}


def wait_until_looked_at(mirror, path):
    """Until the mirror has stamped the file as it is now. Others may have been written in the same tick."""
    stat = path.stat()
    stamp = struct.pack(">3Q", stat.st_ino, stat.st_ctime_ns, stat.st_size)
    wait_for(lambda: stamp in (pgdata(mirror) / "pgdiode.stamps").read_bytes(), f"a look at {path.name}")


@pytest.mark.three_versions
def test_every_small_file_that_is_put_back_is_found_or_made_afresh(start_lab, size):
    h = start_lab(fill, primary_settings=SETTINGS).historian
    (mirror,) = h.mirrors

    def change_and_stop(n, *commands):
        for command in (f"DELETE FROM samples WHERE id = {n * 1000}", "UPDATE twin SET n = n + 1", *commands):
            h.primary.sql(command)
        commit_unhinted(h)
        h.primary.sql(f"BEGIN; INSERT INTO ticks DEFAULT VALUES; PREPARE TRANSACTION '{n}'")
        right = ask(h.primary)
        settle(h)
        mirror.stop()
        return small_files(mirror), right

    old, _ = change_and_stop(1)
    mirror.start()
    new, right = change_and_stop(2, "COMMIT PREPARED '1'", "VACUUM FULL pg_class", "VACUUM FULL pg_database")
    names = [name for name in old if old[name] != new.get(name, old[name]) and not HARMLESS.fullmatch(name)]
    assert {"global/pg_filenode.map", "pg_multixact/offsets/0000", "global/pg_control"} <= {*names}
    # Relations are all alike, and there are dozens.
    names = size([*{re.sub(r"base/\d+/\d+|global/\d+", "", name): name for name in names}.values()], names)

    top, sound = pgdata(mirror), mirror.data_dir.with_name("sound")
    subprocess.run(["cp", "-a", mirror.data_dir, sound], check=True)
    for name in names:
        findings = mirror.log().count(DAMAGE)
        (top / name).write_bytes(old[name])
        mirror.start()

        def dealt_with():
            answer = ask(mirror)
            assert answer in (None, right), name
            if mirror.log().count(DAMAGE) > findings:
                return True
            return answer and (not (top / name).exists() or (top / name).read_bytes() != old[name])

        wait_for(dealt_with, f"the older {name} to be found", timeout=30)
        kill(mirror)
        shutil.rmtree(mirror.data_dir)
        subprocess.run(["cp", "-a", sound, mirror.data_dir], check=True)


def test_files_that_go_back_under_a_running_mirror_are_written_again(start_lab):
    """No restartpoint has settled what they lose, so the manifest cannot tell."""
    h = start_lab(fill, buffers_mb=16, primary_settings={**SETTINGS, "max_wal_size": "2GB"}).historian
    (mirror,) = h.mirrors

    def put_back(path, old, finding):
        """Replay meets the page before the reader if the plant prunes it. Either causes a start."""
        starts, findings = mirror.log().count(START), mirror.log().count(finding)
        assert path.read_bytes() != old
        wait_until_looked_at(mirror, path)
        path.write_bytes(old)
        wait_for_right_answer(mirror, ask(h.primary))
        wait_for(lambda: mirror.log().count(START) > starts, f"{path} to be found", timeout=20)
        wait_for_right_answer(mirror, ask(h.primary))
        assert mirror.log().count(finding) > findings

    settle(h)
    path = file_of(h, mirror, "twin")
    old = path.read_bytes()
    h.primary.sql("DELETE FROM twin WHERE n = 1")
    # Its page must leave the standby's memory.
    h.primary.sql("CREATE TABLE flood WITH (fillfactor = 10) AS SELECT 1 FROM generate_series(1, 300000)")
    h.sync(PATIENCE)
    put_back(path, old, f"was refused page 0 of {path.relative_to(pgdata(mirror))},")

    # A page that is written after every restartpoint is never settled, but its bit in the map is.
    path = file_of(h, mirror, "samples").with_name(file_of(h, mirror, "samples").name + "_vm")
    old = path.read_bytes()
    h.primary.sql("DELETE FROM samples WHERE id = 1")
    settle(h)
    h.primary.sql("DELETE FROM samples WHERE id = 2")
    h.sync(PATIENCE)
    put_back(path, old, "restarting the standby")

    path = file_of(h, mirror, "twin").with_name("pg_filenode.map")
    old = path.read_bytes()
    h.primary.sql("VACUUM FULL pg_class")
    h.sync(PATIENCE)
    put_back(path, old, f"was refused page 0 of {path.relative_to(pgdata(mirror))},")

    cache = path.with_name("pg_internal.init")

    def cache_after_a_login():
        with contextlib.suppress(FileNotFoundError):
            return ask(mirror) and cache.read_bytes()
        return None

    old = wait_for(cache_after_a_login, "the cache of the catalogs", PATIENCE)
    h.primary.sql("VACUUM FULL pg_index")
    h.sync(PATIENCE)
    cache.write_bytes(old)
    assert ask(mirror) == ask(h.primary)
    assert wait_for(cache_after_a_login, "another cache", PATIENCE) != old
    assert builds(mirror) == 1 and DAMAGE not in mirror.log()


@pytest.mark.parametrize("segment", ["first", "finished"])
def test_an_older_segment_of_commit_times_is_found_though_it_is_not_known_whole(start_lab, segment):
    h = start_lab(fill, primary_settings={"max_prepared_transactions": 1}).historian
    (mirror,) = h.mirrors
    h.primary.sql("ALTER SYSTEM SET track_commit_timestamp = on")
    h.primary.restart()
    h.primary.sql("BEGIN; INSERT INTO late VALUES (0); PREPARE TRANSACTION 'p'")
    if segment == "finished":  # Two more are begun.
        h.primary.sql(
            "DO $$BEGIN FOR i IN 1..54000 LOOP "
            "BEGIN INSERT INTO ticks DEFAULT VALUES; EXCEPTION WHEN others THEN END; END LOOP; END$$"
        )
    settle(h)
    recheck(h, mirror, type(mirror).stop)
    path = pgdata(mirror) / "pg_commit_ts/0000"
    old = path.read_bytes()
    h.primary.sql("COMMIT PREPARED 'p'")
    settle(h)
    if segment == "first":  # It is never at rest.
        h.primary.sql("INSERT INTO late VALUES (1)")
        h.sync(PATIENCE)
    with mending(mirror, ask(h.primary)):
        kill(mirror)
        path.write_bytes(old)
    question = "SELECT pg_xact_commit_timestamp(xmin) FROM late WHERE n = 0"
    assert mirror.value(question) == h.primary.value(question)
