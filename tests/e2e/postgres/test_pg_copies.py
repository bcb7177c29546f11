"""A base copy that cannot be right is never opened."""

import contextlib
import subprocess

import psutil
import pytest
from copy_tools import add_ballast
from plant_tools import (
    PATIENCE,
    answer,
    assert_mirrored,
    copy_run,
    wait_for_answer,
    wait_for_trouble,
    write_wal,
)
from relay import Relay

from lab import wait_for

VALUE = "SELECT n FROM gauge"


def path_of(primary, table):
    return primary.value("SELECT pg_relation_filepath(%s)", table)


def link_back(primary, path):
    """Moves a file or a directory to another disk, and returns the step that undoes it."""
    place, elsewhere = primary.data_dir / path, primary.home / "elsewhere"
    place.rename(primary.directory / "elsewhere")
    place.symlink_to(elsewhere)

    def undo():
        place.unlink()
        (primary.directory / "elsewhere").rename(place)

    return undo


def speak_german(primary):
    """From its next start, if it has the translations."""
    (primary.directory / "locales").mkdir()
    subprocess.run(
        ["localedef", "-i", "de_DE", "-f", "UTF-8", primary.directory / "locales/de_DE.UTF-8"], check=True
    )
    primary.set_environment(LOCPATH=str(primary.home / "locales"))
    primary.configure({"lc_messages": "de_DE.UTF-8"})


@pytest.mark.real_disk
@pytest.mark.three_versions
def test_whatever_postgres_leaves_out_fails_the_copy_by_name(add_tablespace, create_lab):
    lab = create_lab(primary_settings={"client_min_messages": "error"})
    h = lab.historian
    primary, mirror = h.primary, h.mirrors[0]
    add_tablespace(h, "cold")
    primary.sql("CREATE TABLE readings AS SELECT generate_series(1, 100000) n")
    table, cold = path_of(primary, "readings"), path_of(primary, "cold")
    primary.stop()
    speak_german(primary)
    undo = link_back(primary, table)
    primary.start()
    primary.wait_until_ready()
    primary.sql("INSERT INTO readings SELECT generate_series(1, 1000)")
    lab.start()

    for path in (table, cold, table.rpartition("/")[0], "pg_xact"):
        if path != table:
            primary.stop()
            undo()
            undo = link_back(primary, path)
            primary.start()
            primary.wait_until_ready()
            h.sender.run("resend", "--copy")
        for node in (h.sender, h.receivers[0], mirror):
            wait_for_trouble(node, f"leaves out {path}, which is a symbolic link")
        assert not mirror.status()["open"]

    primary.stop()
    undo()
    primary.start()
    primary.wait_until_ready()
    h.sender.run("resend", "--copy")
    wait_for_answer(mirror, "SELECT count(*) FROM readings", 101000)
    assert_mirrored(h)


def make_template(historian):
    historian.primary.sql("CREATE DATABASE model")
    with historian.primary.connect(dbname="model") as model:
        model.execute("CREATE TABLE gauge AS SELECT 100 n")


def copy_files(primary, name):
    strategy = "STRATEGY file_copy" if int(primary.value("SHOW server_version_num")) >= 150000 else ""
    primary.sql(f"CREATE DATABASE {name} TEMPLATE model {strategy}")


def create_then_change_the_template(primary):
    copy_files(primary, "child")
    with primary.connect(dbname="model") as model:
        model.execute("UPDATE gauge SET n = 999")
    copy_files(primary, "later")  # This puts the change in the template's files, on a mirror too.
    return "child"


def move_to_a_tablespace_already_read(primary):
    primary.sql("ALTER DATABASE model SET TABLESPACE first")
    return "model"


def assert_first_answer_is_right(mirror, database):
    assert (
        wait_for(lambda: answer(mirror, VALUE, dbname=database), f"an answer in {database}", PATIENCE) == 100
    )


@pytest.mark.parametrize("change", [create_then_change_the_template, move_to_a_tablespace_already_read])
@pytest.mark.three_versions
def test_a_copy_that_a_file_copy_falls_into_is_taken_again(add_tablespace, create_lab, change):
    lab = create_lab(config={"sender": {"copy.max_mb_per_s": 8}})
    h = lab.historian
    make_template(h)
    add_tablespace(h, "first")
    add_ballast(h, "first", 64)
    lab.start()
    status = h.sender.wait_until(lambda status: status["plant"]["base_copy"]["bytes"], "begin its copy")
    database = change(h.primary)
    h.primary.sql("DROP SCHEMA ballast CASCADE")

    assert_first_answer_is_right(h.mirrors[0], database)
    assert "created or moved by copying its files" in h.sender.log()
    assert copy_run(h) != status["plant"]["base_copy"]["run"]
    assert_mirrored(h)


def test_a_siblings_copy_that_a_file_copy_falls_into_is_never_opened(add_tablespace, start_lab):
    h = start_lab(make_template, mirrors=2, spool_mb=64).historian
    sibling, mirror = h.mirrors
    mirror.stop()
    mirror.wipe()
    copy_run(h)
    add_tablespace(h, "first")
    add_ballast(h, "first", 160)
    write_wal(h.primary, 64)
    h.receivers[0].wait_until(lambda status: "base copy" in status["trouble"], "lose its copy")
    h.primary.sql("CHECKPOINT")
    sibling.wait_for_lsn(h.primary.lsn(), PATIENCE)

    with Relay(*mirror.config()["channel.siblings"], rate=2e6) as relay:
        mirror.configure({"channel.siblings": [relay.address]})
        mirror.start()
        mirror.wait_until(lambda status: status.get("building", {}).get("bytes"), "begin to copy its sibling")
        database = create_then_change_the_template(h.primary)
        sibling.wait_for_lsn(h.primary.lsn(), PATIENCE)
        relay.hurry()
        assert_first_answer_is_right(mirror, database)
    assert "while this base copy was being taken" in mirror.log()
    assert_mirrored(h)


def test_a_crash_does_not_copy_a_template_that_has_changed_since(start_lab):
    h = start_lab(make_template).historian
    mirror = h.mirrors[0]
    database = create_then_change_the_template(h.primary)
    wait_for_answer(mirror, VALUE, 999, dbname="later")
    mirror.pause()
    for process in mirror.processes():
        with contextlib.suppress(psutil.NoSuchProcess):
            process.kill()
    mirror.start()
    assert_first_answer_is_right(mirror, database)
    assert_mirrored(h)
    assert mirror.log().count("built a database") == 1
