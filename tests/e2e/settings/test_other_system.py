"""A plant on another operating system, and a mirror that runs PostgreSQL in a copy of that system."""

import contextlib
import os
import platform
import re
import subprocess
import tempfile
from pathlib import Path

import psycopg
import pytest
from other_systems import LOCALE, make_it_differ, make_root, move_plant, programs_in, rename_glibc
from restore_tools import KEEPS_PAST, wait_until_kept
from small_labs import bring_up

from lab import Options, build, compare, wait_for
from lab.hub import major_of
from lab.past import PastServer

_TAGS = """
CREATE TABLE tags AS SELECT chr(n) || ' relay' AS name FROM generate_series(33, 55000, 3) n;
CREATE INDEX ON tags (name)"""
_QUESTIONS = [
    "SELECT md5(string_agg(name || upper(name), '' ORDER BY name)) FROM tags",
    "SELECT 'a' < 'B', to_tsvector('english', 'the breaker tripped')::text",
    "SELECT name, (to_timestamp(1751371200) AT TIME ZONE name)::text FROM pg_timezone_names ORDER BY 1",
]


@pytest.fixture(params=["made up", pytest.param("real", marks=pytest.mark.long)])
def root(request, after_labs):
    if request.param == "real":
        if "PGDIODE_OTHER_ROOT" not in os.environ:
            pytest.skip(f"PGDIODE_OTHER_ROOT names no system with another glibc, PostgreSQL and {LOCALE}")
        return Path(os.environ["PGDIODE_OTHER_ROOT"])
    root = Path(after_labs.enter_context(tempfile.TemporaryDirectory(dir="/var/tmp", prefix="other system ")))
    root.chmod(0o755)
    make_root(root)
    make_it_differ(root)
    return root


def own_programs(major):
    for bin_dir in [Options.pg_bin, *filter(None, os.environ.get("PGDIODE_PG_BINS", "").split(":"))]:
        if major_of(bin_dir) == major:
            return bin_dir
    pytest.skip(f"PGDIODE_PG_BINS has no PostgreSQL {major}")


@pytest.mark.cold
def test_a_mirror_answers_as_a_plant_with_another_c_library_only_in_its_root(create_lab, root):
    lab = create_lab(receivers=1, config=KEEPS_PAST, pg_bin=own_programs(programs_in(root)[0]))
    h = lab.historian
    mirror = h.mirrors[0]
    move_plant(h.primary, root)
    h.primary.sql(_TAGS)
    lab.start()

    refusal = f"but this machine has {platform.libc_ver()[1]}"
    mirror.wait_until(lambda status: refusal in status.get("reason", ""), "a refusal")
    assert not mirror.answers()
    assert "postgres.root" in mirror.run("check", check=False).stdout

    mirror.stop()
    (lab.site.home / "bare/proc").mkdir(parents=True)
    for wrong, words in (
        ("missing", "is not a system's root directory"),
        ("bare", "must hold a whole system"),
    ):
        mirror.configure({"postgres.root": str(lab.site.home / wrong)})
        assert words in mirror.run("mirror", check=False).stderr
    mirror.configure({"postgres.root": str(root), "postgres.bin_dir": None})
    assert f"the system in {root} has the plant's C library locales" in mirror.run("check").stdout
    mirror.start()
    lab.wait_until_ready()
    h.primary.sql("INSERT INTO tags SELECT upper(name) || '-2' FROM tags")
    compare.install_amcheck(h)
    assert compare.differences(h) == []
    answers = [h.primary.sql(question) for question in _QUESTIONS]
    assert [mirror.sql(question) for question in _QUESTIONS] == answers
    assert compare.corruption(mirror) == []

    then = wait_until_kept(h)
    h.primary.sql("DELETE FROM tags")
    wait_until_kept(h)
    with PastServer.restore(mirror, then) as past:
        assert [past.sql(question) for question in _QUESTIONS] == answers
        # It has no privilege, and the sandbox holds.
        status = past.operator.value("SELECT pg_read_file('/proc/self/status')")
        assert "CapPrm:\t0000000000000000" in status and "Seccomp:\t2" in status
        with pytest.raises(psycopg.errors.InsufficientPrivilege):
            past.operator.sql("SELECT pg_read_file('/etc/shells')")
        with pytest.raises(psycopg.errors.UndefinedFile):
            past.operator.sql("SELECT pg_read_file(%s)", str(mirror.home / "pgdiode.toml"))

    out = lab.site.home / "out"
    assert (
        LOCALE
        in mirror.run(
            "restore",
            f"--at={then}",
            f"--out={out}",
            "--root=/",
            f"--bin-dir={lab.options.pg_bin}",
            check=False,
        ).stderr
    )
    mirror.run("restore", f"--at={then}", f"--out={out}")
    assert "shut down\n" in lab.site.run([Path(lab.options.pg_bin, "pg_controldata"), out]).stdout


@pytest.mark.cold
@pytest.mark.parametrize("root", ["made up"], indirect=True)
@pytest.mark.parametrize("change", ["swapped", "upgraded"])
def test_a_root_that_changes_under_a_mirror_is_judged_as_the_standby_sees_it(create_lab, root, change):
    lab = create_lab(receivers=1, mirrors=1)
    h = lab.historian
    mirror = h.mirrors[0]
    move_plant(h.primary, root)
    copy, current = lab.site.home / "copy", lab.site.home / "current"
    subprocess.run(["cp", "-a", root, copy], check=True)
    (copy / "usr/share/stop-words").write_text("tripped\n")
    current.symlink_to(copy)
    mirror.configure({"postgres.root": str(current), "postgres.bin_dir": None})
    lab.start()
    lab.wait_until_ready()

    def answer(question):
        with contextlib.suppress(psycopg.Error):
            return mirror.sql(question)
        return None

    question = _QUESTIONS[1]
    assert answer("SELECT 'a' < 'B'") == [(True,)] and answer(question) is None
    if change == "swapped":
        subprocess.run(["ln", "-sfn", root, current], check=True)
        assert wait_for(lambda: answer(question), "the plant's stop words") == h.primary.sql(question)
    else:
        locales = copy / "usr/lib/locale"
        (locales / "C.utf8/LC_COLLATE").rename(locales / "en_US.utf8/LC_COLLATE")
        rename_glibc(copy, "2.99", "2.98")
        # At once, and not when the update seems over, which this one never does.
        (copy / programs_in(copy)[1].relative_to("/").parent / "lib/plpgsql.so").unlink()
        mirror.wait_until(lambda status: f"{current} has 2.98" in status.get("reason", ""), "a refusal")
        assert not mirror.answers()


def test_check_and_the_mirror_name_what_a_root_lacks(create_lab):
    lab = create_lab(receivers=1, mirrors=1)
    mirror, root = lab.historian.mirrors[0], lab.site.home / "root"
    make_root(root)
    mirror.configure({"postgres.root": str(root), "postgres.bin_dir": None})

    def each_lack_is_named():
        for pattern, words in (
            ("usr/share/zoneinfo", "lacks files of time zones"),
            ("usr/share/postgresql/*/timezonesets", "timezonesets"),
            ("usr/lib/postgresql/*/bin/pg_controldata", "pg_controldata"),
            ("usr/lib/postgresql/*/lib/libpqwalreceiver.so", "libpqwalreceiver.so"),
            ("**/libpq.so.5", "needs libpq.so.5"),
        ):
            (part,) = root.glob(pattern)
            part.rename(root / "away")
            assert re.search(f"FAILED +postgres .*{words}", mirror.run("check", check=False).stdout)
            if mirror.data_dir.exists():
                assert words in mirror.run("mirror", check=False).stderr
            (root / "away").rename(part)

    lab.historian.receivers[0].start()
    each_lack_is_named()  # The plant's version is not known yet.
    lab.historian.receivers[0].stop()
    lab.start()
    lab.wait_until_ready()
    mirror.stop()
    each_lack_is_named()


def test_the_libraries_for_a_standby_need_no_glibc_after_2_28():
    built = build.program("pgdiode").parent
    needs = subprocess.check_output(
        ["objdump", "-p", built / "pgdiode-shim.so", *built.glob("pgdiode-pg*.so")], text=True
    )
    assert {name for name in re.findall(r"NEEDED +(\S+)", needs) if not name.startswith("ld-linux")} == {
        "libc.so.6"
    }
    assert max(map(int, re.findall(r"GLIBC_2\.(\d+)", needs))) <= 28 and "GLIBC_ABI" not in needs


@pytest.mark.cold
@pytest.mark.parametrize("root", ["made up"], indirect=True)
@pytest.mark.parametrize(
    "definition", ['(name text COLLATE "en_US")', '(name text); CREATE INDEX ON tags (name COLLATE "en_US")']
)
def test_a_new_collation_of_another_version_is_never_used(create_lab, root, definition):
    lab = create_lab(receivers=1)
    h = lab.historian
    move_plant(h.primary, root, locale="C.utf8")
    h.primary.sql("CREATE TABLE bays AS SELECT 'north' AS name")
    h.primary.sql(f"""CREATE COLLATION public."en_US" (locale = '{LOCALE}')""")
    bring_up(lab)
    with h.mirrors[0].connect() as session:
        assert session.execute("SELECT name FROM bays ORDER BY 1").fetchall() == [("north",)]
        h.primary.sql(f"CREATE TABLE tags {definition}")

        def table_has_arrived():
            with contextlib.suppress(psycopg.errors.UndefinedTable):
                return session.execute("SELECT name FROM tags ORDER BY 1")

        # The mirror also closes the database, and ends its sessions, within seconds.
        with pytest.raises(psycopg.OperationalError):
            wait_for(table_has_arrived, "the table")
