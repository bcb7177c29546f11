"""The sender is a guest on the plant: it keeps to its own settings and secrets, and says what it costs."""

import json
import time

import pytest
from plant_tools import PATIENCE, Writer, assert_mirrored, copy_run, reload, wait_for_answer, write_wal

from lab import wait_for

# Each of these alone could break a query of ours, or its session.
HOSTILE = {
    "role": "pgdiode_readers",
    "search_path": "trap, pg_catalog",
    "client_encoding": "LATIN1",
    "standard_conforming_strings": "off",
    "quote_all_identifiers": "on",
    "array_nulls": "off",
    "exit_on_error": "on",
    "client_min_messages": "debug5",
    "default_transaction_read_only": "on",
    "default_transaction_isolation": "serializable",
    "statement_timeout": "1ms",
    "idle_session_timeout": "1ms",
    "idle_in_transaction_session_timeout": "1ms",
}


@pytest.mark.three_versions
def test_settings_of_the_senders_role_do_not_reach_its_sessions(create_lab):
    lab = create_lab(config={"sender": {"primary.keep_old_rows_s": 2}})
    h = lab.historian
    h.primary.sql("GRANT pgdiode_readers TO pgdiode")
    h.primary.sql('CREATE DATABASE "北"')
    version = int(h.primary.value("SHOW server_version_num"))
    newer = {"transaction_timeout": "1s"} if version >= 170000 else {}
    if version >= 190000:
        newer["standard_conforming_strings"] = "on"  # It has no other value.
    for name, value in {**HOSTILE, **newer}.items():
        h.primary.sql(f"ALTER ROLE pgdiode SET {name} = {value if name == 'search_path' else repr(value)}")
    lab.start()

    def copied_or_failed():
        h.sender.require_running()
        assert "monitor: " not in h.sender.log()
        return "has been sent in full" in h.sender.log()

    wait_for(copied_or_failed, "the base copy", PATIENCE)
    with Writer(h) as writer:
        writer.goes_on()
    assert_mirrored(h)
    query = """SELECT min(backend_start) < now() - '1.5 s'::interval
        FROM pg_stat_activity JOIN pg_replication_slots ON query ~ slot_name WHERE xmin IS NOT NULL"""
    wait_for(lambda: h.primary.value(query), "the session that keeps old rows to last")
    assert h.sender.status()["plant"]["trouble"] == ""


@pytest.mark.parametrize("blank", ["\u00a0", ";"], ids=["no_break_space", "semicolon"])
def test_a_conninfo_whose_words_run_together_is_refused_and_not_shown(create_lab, blank):
    h = create_lab().historian
    h.primary.site.hand_over(h.sender.home)
    conninfo = f"host=127.0.0.1 port={h.primary.port} password=x user=pgdiode{blank}password=sesame"
    h.sender.configure({"primary.conninfo": conninfo})
    for command in ("check", "disclose", "send"):
        done = h.sender.run(command, check=False)
        said = done.stdout + done.stderr
        assert "sesame" not in said
        assert done.returncode == 1 and "malformed" in said


def test_check_names_the_other_slots_before_it_advises_a_limit(create_lab):
    h = create_lab(primary_settings={"wal_level": "logical"}).historian
    h.primary.site.hand_over(h.sender.home)
    reload(h.primary, max_slot_wal_keep_size=-1)
    wait_for_answer(h.primary, "SHOW max_slot_wal_keep_size", "-1")
    h.primary.sql("SELECT pg_create_physical_replication_slot('pgdiode', true)")
    assert "every slot" not in h.sender.run("check", check=False).stdout

    h.primary.sql("SELECT pg_create_logical_replication_slot('billing', 'pgoutput')")
    write_wal(h.primary, 12)
    for command in ("check", "send"):
        done = h.sender.run(command, check=False)
        warning, advice, _ = (done.stdout + done.stderr).partition("set max_slot_wal_keep_size")
        assert advice and '"billing" (logical, holds 12 MB)' in warning and "destroys" in warning


def test_check_says_if_the_role_cannot_wait_for_a_synchronous_standby(create_lab):
    h = create_lab(primary_settings={"synchronous_commit": "local"}).historian
    h.primary.site.hand_over(h.sender.home)
    reload(h.primary, synchronous_standby_names="spare")
    wait_for_answer(h.primary, "SHOW synchronous_standby_names", "spare")
    assert "once it is confirmed by 'spare'" in h.sender.run("check").stdout
    h.primary.sql("REVOKE USAGE ON LANGUAGE plpgsql FROM PUBLIC")
    done = h.sender.run("check", check=False)
    assert done.returncode == 1 and "USAGE on the language plpgsql" in done.stdout


def test_disclose_says_what_the_sender_writes_and_an_idle_plant_pays_no_more(start_lab):
    h = start_lab(primary_settings={"autovacuum": "off"}).historian
    said = " ".join(json.loads(h.sender.run("disclose", "--json").stdout).get("written_to_the_plant", []))
    assert "empty commit every second" in said and "archive_timeout" in said
    assert "The sender writes to the plant" in h.sender.run("disclose").stdout

    copy_run(h)
    query = "SELECT pg_snapshot_xmax(pg_current_snapshot())::text::int8"
    began, first = time.monotonic(), h.primary.value(query)
    wait_for(lambda: h.primary.value(query) >= first + 10, "ten commits", PATIENCE, 0.2)
    # On a busy machine, each heartbeat may need a commit that flushes it.
    assert time.monotonic() - began > 4
