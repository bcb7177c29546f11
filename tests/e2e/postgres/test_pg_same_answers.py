"""A query means on a mirror what it means on the plant, wherever the plant has set what it depends on."""

import json
import time
from collections.abc import Callable
from typing import Any

import pytest
from kits.standbys import first_answer, on_plant
from plant_extras import LOCALE, add_locale, as_extension, compile_library
from plant_tools import PATIENCE, Writer, answer, assert_mirrored, copy_run, reload, wait_for_answer

from lab import Historian, Lab, Mirror, wait_for

StartLab = Callable[..., Lab]
LIVE_LIMIT_S = 2.5  # A live mirror may be this far behind.

TABLES = """
CREATE SCHEMA hist;
CREATE TABLE hist.readings AS SELECT generate_series(1, 1000) n;
CREATE TABLE public.readings AS SELECT generate_series(1, 3) n;
CREATE TABLE sites AS SELECT unnest(ARRAY['north', 'south']) site;
ALTER TABLE sites ENABLE ROW LEVEL SECURITY;
CREATE POLICY own ON sites USING (site = coalesce(current_setting('app.tenant', true), site));
"""
COUNT = "SELECT count(*) FROM readings"
SITES = "SELECT coalesce(string_agg(site, ',' ORDER BY site), '') FROM sites"
GRANTS = (
    "GRANT pg_read_all_settings, pg_stat_scan_tables TO pgdiode; "
    "GRANT EXECUTE ON FUNCTION pg_show_all_file_settings() TO pgdiode"
)


def wait_until_closed(mirror: Mirror, *phrases: str) -> None:
    def closed(status: dict[str, Any]) -> bool:
        return not status["open"] and all(phrase in status["reason"] for phrase in phrases)

    assert mirror.wait_until(closed, f"close for {phrases}", PATIENCE)["cause"] == "unanswerable"
    wait_for(lambda: not mirror.answers(), "readers to be refused", PATIENCE)


@pytest.mark.promise(9)
@pytest.mark.three_versions
def test_every_source_of_a_setting_counts_and_the_senders_own_do_not(
    start_lab: StartLab, monkeypatch: pytest.MonkeyPatch
) -> None:
    odd = "it's a \\ back\nslash'\ninclude '/etc/passwd"

    def prepare(h: Historian) -> None:
        primary = h.primary
        primary.sql(TABLES)
        primary.configure({"search_path": "hist, public", "app.odd": odd, "include": "more.conf"})
        (primary.data_dir / "more.conf").write_text("app.tenant = north\ntransform_null_equals = on\n")
        primary.sql("ALTER SYSTEM SET bytea_output = escape")
        primary.sql("ALTER ROLE pgdiode SET app.tenant = south")
        primary.sql("ALTER ROLE pgdiode SET extra_float_digits = 3")
        primary.sql("ALTER ROLE pgdiode IN DATABASE postgres SET timezone = 'America/Lima'")
        command = [*primary.command(), "-c", "app.line=one", "--app.long-name=two", "-cextra_float_digits=-3"]
        monkeypatch.setattr(primary, "command", lambda: [*command, "-c", "timezone=Asia/Tokyo"])
        primary.restart()
        monkeypatch.setattr(
            h.sender, "command", lambda ask=h.sender.command: ["env", "PGTZ=Africa/Accra", *ask()]
        )

    h = start_lab(prepare).historian
    expected = {
        COUNT: 1000,
        SITES: "north",
        "SELECT current_setting('app.odd', true)": odd,
        "SELECT current_setting('app.line', true) || current_setting('app.long_name', true)": "onetwo",
        "SELECT 1 = NULL": False,
        "SELECT 'a'::bytea::text": "a",
        "SELECT pi()::text": "3.14159265359",
        "SELECT '2026-01-01 20:00+00'::timestamptz::date::text": "2026-01-02",
    }
    assert {query: on_plant(h, query) for query in expected} == expected
    assert {query: answer(h.mirrors[0], query) for query in expected} == expected


def test_the_servers_labels_and_every_digit_of_a_real_cross(start_lab: StartLab) -> None:
    def prepare(h: Historian) -> None:
        h.primary.sql("CREATE EXTENSION pg_trgm")
        labels = {"application_name": "hmi", "cluster_name": "north"}
        trigrams = {"shared_preload_libraries": "pg_trgm", "pg_trgm.similarity_threshold": "0.3333334"}
        h.primary.configure(labels | trigrams)
        h.primary.restart()

    h = start_lab(prepare).historian
    query = (
        "SELECT concat_ws(' ', current_setting('application_name'), current_setting('cluster_name'), "
        "similarity_op('abc', 'abd'))"
    )
    assert first_answer(h.mirrors[0], query) == on_plant(h, query) == "hmi north f"
    h.primary.configure({"cluster_name": "south"})
    h.primary.restart()
    wait_for_answer(h.mirrors[0], query, "hmi south f")


def test_a_mirror_follows_what_is_in_effect_and_never_opens_on_less(start_lab: StartLab) -> None:
    h = start_lab(lambda h: h.primary.sql(TABLES)).historian
    mirror, primary = h.mirrors[0], h.primary
    copy_run(h)
    config = primary.data_dir / "postgresql.conf"
    original = config.read_text()
    both = f"SELECT ({COUNT}) || ({SITES})"

    def restart_sender() -> None:
        h.sender.stop()
        h.sender.start()
        primary.sql("INSERT INTO ticks DEFAULT VALUES")
        h.sync(PATIENCE)
        mirror.wait_for_state("live", timeout=PATIENCE)

    primary.configure({"search_path": "hist, public", "app.tenant": "north"})
    restart_sender()
    assert answer(mirror, both) == on_plant(h, both) == "3north,south"

    # In silence a mirror may answer as of the past, but never as live.
    h.sender.stop()
    mirror.stop()
    reload(primary)
    wait_for(lambda: on_plant(h, both) == "1000north", "the reload", PATIENCE)
    time.sleep(LIVE_LIMIT_S)
    mirror.start()
    h.sender.start()
    assert first_answer(mirror, both + " WHERE current_setting('pgdiode.state') = 'live'") == "1000north"
    for restart in (
        mirror.reboot,
        lambda: (mirror.stop(), mirror.wipe()),
    ):  # The copy is older than the settings.
        restart()
        mirror.start()
        assert first_answer(mirror, both) == "1000north"

    config.write_text(original)
    restart_sender()
    assert answer(mirror, both) == on_plant(h, both) == "1000north"
    # A reload leaves a custom setting empty, and only a restart makes it NULL.
    for change, expected in ((lambda: reload(primary), "3"), (primary.restart, "3north,south")):
        change()
        wait_for_answer(mirror, both, expected)
        assert on_plant(h, both) == expected


def test_a_sender_without_its_grants_names_them_and_loses_no_log(start_lab: StartLab) -> None:
    h = start_lab().historian
    mirror = h.mirrors[0]
    copy = copy_run(h)
    assert GRANTS.replace("pgdiode", "ROLE") in h.sender.run("disclose").stdout
    h.sender.stop()
    h.primary.sql(GRANTS.replace("GRANT", "REVOKE").replace(" TO ", " FROM "))
    checked = h.sender.run("check", check=False)
    assert checked.returncode == 1 and GRANTS in " ".join(checked.stdout.split())
    with Writer(h) as writer:
        h.sender.start()
        wait_until_closed(mirror, GRANTS)
        assert GRANTS in h.sender.status()["reason"]
        writer.goes_on()
    lsn, behind = h.primary.lsn(), "SELECT %s::pg_lsn < %s::pg_lsn"
    mirror.wait_until(lambda s: not h.primary.value(behind, s["replayed_lsn"], lsn), "replay", PATIENCE)
    h.primary.sql(GRANTS)
    assert_mirrored(h)
    assert copy_run(h) == copy


def test_what_cannot_be_carried_or_adopted_closes_the_mirror_by_name(
    start_lab: StartLab, monkeypatch: pytest.MonkeyPatch
) -> None:
    h = start_lab().historian
    mirror, primary = h.mirrors[0], h.primary
    reload(primary, **{"app.huge": "x" * 40_000})
    wait_until_closed(mirror, "its limit is 32000", "app.huge")
    reload(primary, **{"app.huge": "small"})
    wait_for_answer(mirror, "SELECT current_setting('app.huge', true)", "small")

    add_locale(primary, monkeypatch)
    reload(primary, lc_time=LOCALE)
    wait_until_closed(mirror, f'lc_time to "{LOCALE}"')
    mirror.stop()
    mirror.start()
    wait_until_closed(mirror, f'lc_time to "{LOCALE}"')
    reload(primary, lc_time="C")
    assert_mirrored(h)


def test_a_mirror_is_not_live_while_nobody_can_look_at_the_settings(start_lab: StartLab) -> None:
    h = start_lab(lambda h: h.primary.sql(TABLES), primary_settings={"max_wal_senders": 3}).historian
    mirror = h.mirrors[0]
    copy_run(h)
    with h.primary.connect(replication="database"), h.primary.connect(replication="database"):
        reload(h.primary, search_path="hist")
        mirror.wait_until(
            lambda s: s["state"] == "stale" and "max_wal_senders" in s["reason"], "go stale", PATIENCE
        )
    mirror.wait_for_state("live", timeout=PATIENCE)
    wait_for_answer(mirror, COUNT, 1000)


@pytest.mark.three_versions
def test_the_plant_cannot_configure_the_mirror_or_its_own_sessions(start_lab: StartLab) -> None:
    kept = {
        "ignore_checksum_failure": ("on", "off"),
        "temp_file_limit": ("-1", "4GB"),
        "statement_timeout": ("1h", "0"),
        "log_min_error_statement": ("info", "panic"),
        "archive_command": ("true", "(disabled)"),
        "pgdiode.state": ("forged", "live"),
    }
    hostile = {
        "client_encoding": "SJIS",
        "array_nulls": "off",
        "standard_conforming_strings": "off",
        "quote_all_identifiers": "on",
        "exit_on_error": "on",
        "idle_in_transaction_session_timeout": "1",
        "DateStyle": "German",
        "session_preload_libraries": "absent",
    }

    def prepare(h: Historian) -> None:
        reload(h.primary, **{name: plants for name, (plants, _) in kept.items()})
        h.primary.sql('CREATE DATABASE "pümpe"')
        if int(h.primary.value("SHOW server_version_num")) >= 190000:
            del hostile["standard_conforming_strings"]  # It is always on.
        for name, value in hostile.items():
            h.primary.sql(f"ALTER ROLE postgres IN DATABASE \"pümpe\" SET {name} = '{value}'")
        h.primary.sql("ALTER ROLE postgres SET client_encoding = LATIN1")
        h.primary.sql("CREATE ROLE \"jörg\" LOGIN PASSWORD 'secret' IN ROLE pgdiode_readers")

    mirror = start_lab(prepare).historian.mirrors[0]
    assert mirror.wait_for_state("live", timeout=PATIENCE)["warnings"] == []
    wait_for_answer(mirror, "SHOW pgdiode.state", "live", user="jörg", password="secret", dbname="pümpe")
    assert {name: mirror.value(f"SHOW {name}") for name in kept} == {
        name: own for name, (_, own) in kept.items()
    }


VAULT = r"""
#include "postgres.h"
#include "fmgr.h"
#include "utils/guc.h"
PG_MODULE_MAGIC;
static char *key, *hidden, *command, *mode;
PGDLLEXPORT void _PG_init(void) {
  DefineCustomStringVariable("NAME.key", "", 0, &key, "", PGC_SUSET, GUC_SUPERUSER_ONLY, 0, 0, 0);
  DefineCustomStringVariable("NAME.hidden", "", 0, &hidden, "", PGC_SUSET,
                             GUC_SUPERUSER_ONLY | GUC_NO_SHOW_ALL, 0, 0, 0);
  DefineCustomStringVariable("NAME.command", "", 0, &command, "", PGC_SIGHUP, 0, 0, 0, 0);
  DefineCustomStringVariable("NAME.mode", "", 0, &mode, "", PGC_USERSET, 0, 0, 0, 0);
}
"""


def test_an_extensions_secrets_cross_only_if_needed_and_reach_no_reader(start_lab: StartLab) -> None:
    def prepare(h: Historian) -> None:
        for name in ("vault", "backup"):
            compile_library(h.primary, name, VAULT.replace("NAME", name))
            parts = ("key", "hidden", "command", "mode")
            h.primary.configure({f"{name}.{part}": f"{name}-{part}" for part in parts})
        h.primary.configure({"shared_preload_libraries": "vault,backup"})
        h.primary.restart()
        h.primary.sql("CREATE DATABASE payroll")
        with h.primary.connect(dbname="payroll") as payroll:
            payroll.execute("CREATE EXTENSION hstore;" + as_extension("vault", "1"))

    h = start_lab(prepare).historian
    mirror = h.mirrors[0]
    assert mirror.value("SHOW backup.mode") == "backup-mode"
    for name in ("vault.key", "vault.hidden", "backup.key", "backup.hidden"):
        assert mirror.value("SELECT current_setting(%s, true)", name) is None
    disclosed = json.dumps(json.loads(h.sender.run("disclose", "--json").stdout)["inventory"])
    crossed = b"".join(path.read_bytes() for path in mirror.data_dir.glob("db-*/branch")).decode("latin1")
    assert "vault-key" in crossed and "vault-hidden" in crossed
    assert not any(secret in crossed for secret in ("backup-key", "backup-hidden", "-command"))
    assert "vault.key" in disclosed and "vault.hidden" in disclosed
    assert not any(
        word in disclosed for word in ("backup.key", "backup.hidden", ".command", "vault-", "backup-")
    )


@pytest.mark.three_versions
def test_a_login_trigger_runs_for_readers_as_on_the_plant(start_lab: StartLab) -> None:
    def prepare(h: Historian) -> None:
        if int(h.primary.value("SHOW server_version_num")) < 170000:
            pytest.skip("login triggers came with PostgreSQL 17")
        h.primary.sql(
            f"{TABLES} CREATE FUNCTION enter() RETURNS event_trigger LANGUAGE plpgsql AS "
            "$$BEGIN PERFORM set_config('app.tenant', 'south', false); END$$;"
            "CREATE EVENT TRIGGER enter ON login EXECUTE FUNCTION enter()"
        )

    h = start_lab(prepare).historian
    assert answer(h.mirrors[0], SITES) == on_plant(h, SITES) == "south"


def test_an_extension_is_preloaded_though_the_sender_cannot_enter_its_database(start_lab: StartLab) -> None:
    def prepare(h: Historian) -> None:
        h.primary.configure({"shared_preload_libraries": "pg_stat_statements"})
        h.primary.restart()
        h.primary.sql("CREATE DATABASE historian")
        with h.primary.connect(dbname="historian") as historian:
            historian.execute(
                "REVOKE CONNECT ON DATABASE historian FROM PUBLIC; CREATE EXTENSION pg_stat_statements;"
                "GRANT CONNECT ON DATABASE historian TO pgdiode_readers"
            )

    mirror = start_lab(prepare).historian.mirrors[0]
    assert answer(mirror, "SELECT count(*) > 0 FROM pg_stat_statements", dbname="historian")


def test_a_lost_or_malformed_file_of_settings_hides_no_change_of_state(start_lab: StartLab) -> None:
    h = start_lab(lambda h: h.primary.sql(TABLES), primary_settings={"search_path": "hist, public"}).historian
    mirror = h.mirrors[0]
    wait_for_answer(mirror, "SHOW pgdiode.state", "live")
    (ours,) = mirror.data_dir.glob("db-*/**/postgresql.conf")
    with mirror.connect() as session:

        def told() -> Any:
            return session.execute(f"SELECT current_setting('pgdiode.state'), ({COUNT})").fetchone()

        ours.unlink()
        (ours.parent / "postgresql.auto.conf").write_text("'")
        h.sender.stop()
        mirror.wait_for_state("stale", timeout=PATIENCE)
        wait_for(lambda: told() == ("stale", 1000), "the session to be told", 10)
    (ours.parent / "pgdiode/plant.conf").write_text("'")
    h.sender.start()
    wait_for_answer(mirror, "SHOW pgdiode.state", "live")


def test_a_setting_is_no_older_than_live_allows(start_lab: StartLab) -> None:
    h = start_lab(lambda h: h.primary.sql(TABLES), primary_settings={"max_wal_senders": 3}).historian
    mirror = h.mirrors[0]
    copy_run(h)
    wait_for_answer(mirror, "SHOW pgdiode.state", "live")
    # These keep the sender from reading the new value, while WAL goes on.
    with h.primary.connect(replication="database"), h.primary.connect(replication="database"), Writer(h):
        reload(h.primary, search_path="hist, public")
        wait_for(lambda: on_plant(h, COUNT) == 1000, "the reload", PATIENCE)
        time.sleep(LIVE_LIMIT_S + 1)
        assert answer(mirror, f"SELECT current_setting('pgdiode.state') || ({COUNT})") != "live3"
    wait_for_answer(mirror, COUNT, 1000)
