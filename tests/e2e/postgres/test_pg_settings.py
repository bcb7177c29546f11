"""The sender refuses a plant that it could harm, and takes nothing from it but the database."""

import random

import pytest
from plant_tools import (
    PATIENCE,
    Writer,
    assert_mirrored,
    copy_run,
    reload,
    wait_for_answer,
    wait_for_trouble,
    walsender,
)

from lab import wait_for

# Each setting's unsafe value, and a safe one.
RELOADABLE = {
    "synchronous_standby_names": ("*", ""),
    "max_slot_wal_keep_size": ("-1", "8GB"),
    "fsync": ("off", "on"),
    "full_page_writes": ("off", "on"),
}
AT_START = {
    "wal_level": ("minimal", "replica"),
    "max_wal_senders": ("0", "10"),
    "max_replication_slots": ("0", "10"),
}


def refusal(historian):
    done = historian.sender.run("send", check=False)
    assert done.returncode == 1 and "HINT: " in done.stderr
    assert historian.primary.sql("SELECT FROM pg_replication_slots") == []
    return done.stderr


def start_and_mirror(lab):
    lab.start()
    lab.wait_until_ready()
    assert_mirrored(lab.historian)


def test_unsafe_settings_are_refused_at_the_start(create_lab):
    lab = create_lab()
    h = lab.historian
    h.primary.site.hand_over(h.sender.home)
    for name, (unsafe, safe) in RELOADABLE.items():
        reload(h.primary, **{name: unsafe})
        wait_for_answer(h.primary, f"SHOW {name}", unsafe)
        assert f"{name} is '{unsafe}'" in refusal(h)
        reload(h.primary, **{name: safe})

    h.primary.configure({name: unsafe for name, (unsafe, _) in AT_START.items()})
    h.primary.restart()
    said = refusal(h)
    for name, (unsafe, safe) in AT_START.items():
        assert f"{name} is '{unsafe}'" in said and f"set {name} = {safe}" in said
    h.primary.configure({name: safe for name, (_, safe) in AT_START.items()})
    h.primary.restart()
    start_and_mirror(lab)


def test_a_missing_privilege_is_named_with_its_cure(create_lab):
    lab = create_lab()
    h = lab.historian
    h.primary.site.hand_over(h.sender.home)
    h.primary.sql("ALTER ROLE pgdiode NOREPLICATION")
    assert "ALTER ROLE pgdiode REPLICATION" in refusal(h)
    h.primary.sql("ALTER ROLE pgdiode REPLICATION")
    start_and_mirror(lab)

    with Writer(h):
        h.primary.sql("ALTER ROLE pgdiode NOREPLICATION")
        wait_for_trouble(h.mirrors[0], "ALTER ROLE pgdiode REPLICATION")
        h.primary.sql("ALTER ROLE pgdiode REPLICATION")
    assert_mirrored(h)


def test_the_sender_goes_on_when_the_slot_limit_is_lifted_and_says_so(start_lab):
    h = start_lab().historian
    copy_run(h)
    with Writer(h) as writer:
        reload(h.primary, max_slot_wal_keep_size=-1)
        wait_for_trouble(h.mirrors[0], "max_slot_wal_keep_size is '-1'")
        writer.goes_on()
    assert_mirrored(h)

    h.sender.stop()
    wait_for_answer(h.primary, "SELECT active FROM pg_replication_slots", False)
    h.primary.sql("SELECT pg_drop_replication_slot('pgdiode')")
    h.sender.start()
    wait_for_answer(h.primary, "SELECT bool_or(temporary) FROM pg_replication_slots", True)
    assert_mirrored(h)
    reload(h.primary, max_slot_wal_keep_size="8GB")
    wait_for_answer(h.primary, "SELECT bool_or(temporary) FROM pg_replication_slots", False)
    assert_mirrored(h)


@pytest.mark.parametrize("name", [name for name in RELOADABLE if name != "max_slot_wal_keep_size"])
def test_a_reload_makes_a_setting_unsafe(start_lab, name):
    h = start_lab(primary_settings={"synchronous_commit": "local"}).historian
    mirror = h.mirrors[0]
    copy_run(h)
    unsafe, safe = RELOADABLE[name]
    with Writer(h) as writer:
        streamer = walsender(h.primary)
        reload(h.primary, **{name: unsafe})
        wait_for_trouble(mirror, f"{name} is '{unsafe}'")
        wait_for(lambda: not streamer.is_running(), "the sender to let go", PATIENCE)
        wait_for_answer(mirror, "SHOW pgdiode.state", "stale")
        writer.goes_on()
        reload(h.primary, **{name: safe})
    assert_mirrored(h)


def test_the_sender_is_no_synchronous_standby_and_holds_back_no_vacuum(start_lab):
    h = start_lab().historian
    copy_run(h)
    with Writer(h) as writer:
        writer.goes_on(50)
        query = (
            "SELECT sync_state, flush_lsn, backend_xmin, xmin, catalog_xmin "
            "FROM pg_stat_replication JOIN pg_replication_slots ON pid = active_pid"
        )
        state, _, *xmins = h.primary.sql(query)[0]
        assert state == "async" and xmins == [None] * 3


def test_stray_files_and_secrets_do_not_cross(start_lab):
    secret = "7c1f-not-for-the-corporate-side"
    strays = ["server.key", "notes.txt", "log/postgresql.log", "base/1/dump.sql", "global/.pgpass"]
    bulk = 32 << 20

    def litter(h):
        for name in strays:
            (h.primary.data_dir / name).parent.mkdir(exist_ok=True)
            (h.primary.data_dir / name).write_text(secret)
        (h.primary.data_dir / "backup.zip").write_bytes(random.Random(1).randbytes(bulk))
        h.primary.site.hand_over(h.primary.home)
        h.primary.sql(f"ALTER SYSTEM SET primary_conninfo = 'password={secret}'")
        h.primary.sql("ALTER SYSTEM SET work_mem = '77MB'")
        h.primary.sql(f"CREATE TABLE control AS SELECT '{secret[::-1]}' AS text")

    h = start_lab(litter).historian
    assert_mirrored(h)
    mirror = h.mirrors[0]
    assert h.sender.status()["spool"]["bytes"] < bulk  # So they are left out on the plant side.
    assert mirror.value("SHOW work_mem") == "4MB"
    mirror.stop()
    contents = [path.read_bytes() for path in mirror.data_dir.rglob("*") if path.is_file()]
    assert any(secret[::-1].encode() in content for content in contents)
    assert not any(secret.encode() in content for content in contents)
