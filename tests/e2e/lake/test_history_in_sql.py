"""With pgdiode.history on, a query gives what the plant gives for twins that never run retention, or fails.

It may fail only if it touches a day that the test has put in doubt.
"""

import re
import shlex
from datetime import UTC, datetime

import psycopg
import pytest
from kits.history_days import PATIENCE, history, keeper_held
from kits.history_twins import KEEPS, ROLES, RULES, SETTINGS, Site, as_text
from kits.vaults import fork_and_reseed
from machine import code_blocks
from story import send_a_copy, wait_for_cause

from checks.unit_tests import servers
from lab import plant, wait_for
from lab.daemon import end
from lab.disk import Snapshot
from lab.hub import major_of

MANUAL = code_blocks("history.md")


@pytest.mark.every_version
@pytest.mark.parametrize("pg_bin", servers())
def test_it_equals_the_twin_through_retention_and_changes_of_columns(create_lab, cleanup, pg_bin):
    # The first key tells no rows apart, so only the other columns can show a swap of the second.
    keys = {"history.tables.kinds.keys": "code, id"}
    site = Site(create_lab, cleanup, seed=major_of(pg_bin), pg_bin=pg_bin, settings=keys)
    site.compare()
    changes = [
        "ALTER TABLE readings DROP gone, ADD note text, ADD source int DEFAULT 7",
        "ALTER TABLE readings ALTER source DROP DEFAULT; ALTER TABLE events RENAME grade TO mark",
        """DROP VIEW peaks; ALTER TABLE readings ALTER value TYPE float8, ALTER kv TYPE numeric(9, 3);
           CREATE VIEW peaks AS SELECT tag, ts, value FROM readings WHERE value > 50;
           GRANT SELECT ON peaks TO reader, clerk""",
        """ALTER TABLE kinds RENAME big TO huge""",
        """CREATE TABLE new (LIKE kinds); ALTER TABLE new DROP huge;
           ALTER TABLE new ADD huge float8, ADD more int;
           INSERT INTO new TABLE kinds; DROP TABLE kinds; ALTER TABLE new RENAME TO kinds;
           GRANT SELECT ON kinds TO reader""",
    ]
    with site.session() as prepared:
        prepared.execute("PREPARE counted AS SELECT count(*) FROM readings")
        for change in changes:
            site.live_a_day()
            site.days.pack(site.mirror)
            site.both(change)
            site.h.sync(PATIENCE)
            site.hub.reload()
            site.compare()
            site.judge(
                prepared, "EXECUTE counted", site.twins("reader", "SELECT count(*) FROM readings"), False
            )
    site.live_a_day()
    site.days.pack(site.mirror)
    site.compare()
    assert site.outcomes["refused"] == 0
    site.equals("SELECT list FROM kinds", "SET array_nulls = off")
    check_pruning(site)
    check_rewritten_columns(site)
    check_awkward_rewrites(site)
    check_columns_that_were_filled(site)
    check_rewritten_keys_and_times(site)
    check_what_is_closed(site)


def check_pruning(site):
    def read(query):
        with site.session() as session:
            plan = "\n".join(row[0] for row in session.execute(f"EXPLAIN ANALYZE {query}"))
        return tuple(int(re.search(rf"{what} Read: (\d+)", plan)[1]) for what in ("Files", "Row Groups"))

    one_day = f"ts >= date '{site.days.date(-3)}' AND ts < '{site.days.date(-2)}'"
    assert read(f"SELECT * FROM readings WHERE {one_day}") == (1, 1)
    assert read("SELECT * FROM readings WHERE tag = 77")[1] == 0
    assert read("SELECT * FROM events WHERE path = ANY ('{a, b}')")[1] == 0


def check_rewritten_columns(site):
    """Only the rows can tell these from the plain widenings beside them, and from those of earlier days."""
    assert "REWRITTEN" not in history(site.mirror, "list").stdout
    changed = {
        ("readings", "kv"): ("numeric(12, 3)", "{} * 1000"),
        ("readings", "source"): ("int", "{} + 1"),
        ("readings", "note"): ("text", "coalesce({}, 'é')"),
        ("kinds", "small"): ("int", "{} * 1000"),
        ("kinds", "huge"): ("float8", "CASE WHEN {0} = -1e300 THEN {0} / 2 ELSE {0} END"),
    }
    site.both(
        "".join(
            f"ALTER TABLE {table} ALTER {column} TYPE {kind} USING {using.format(column)};"
            for (table, column), (kind, using) in changed.items()
        )
        + "ALTER TABLE kinds ALTER odd TYPE numeric(9, 2), ALTER more TYPE int8"
    )
    large = "SELECT day FROM kinds WHERE small < -1000"
    cut = site.days.today - KEEPS + 3
    for seen_by_the_keeper in False, True:
        if seen_by_the_keeper:
            site.live_a_day()
            site.days.pack(site.mirror)
        for table, column in changed:
            site.refuses(f"SELECT {column} FROM {table}", f"rewritten column {column} of {table}")
        site.refuses(large, "rewritten column small")
        site.equals("SELECT odd, more, id FROM kinds")
        site.equals(f"SELECT * FROM readings WHERE ts >= {site.days.time(cut)}")
    listed = re.findall(r"column (\w+). REWRITTEN", history(site.mirror, "list").stdout)
    assert sorted(listed) == sorted(column for _, column in changed)
    site.mirror.wait_until(lambda status: "has rewritten" in str(status["warnings"]), "warn", PATIENCE)

    history(site.mirror, "settle", "--table=kinds", "--column=small", "--keep")
    with site.session() as session:
        assert session.execute("SELECT max(small), min(small) FROM kinds").fetchone() == (-1, -20000)
    again = "settle", "--table=kinds", "--column=small", "--using=old * random()"
    (first,) = re.findall(r"--rewrite (\d+) \(kept", history(site.mirror, *again, check=False).stderr)
    history(site.mirror, *again, f"--rewrite={first}")
    site.refuses(large, "not immutable")
    for (table, column), (_, using) in changed.items():
        decision = f"--table={table}", f"--column={column}", f"--using={using.format('old')}"
        history(site.mirror, "settle", *decision, *([f"--rewrite={first}"] if column == "small" else []))
    site.hub.reload()
    site.equals(large)
    site.compare()
    assert "REWRITTEN" not in history(site.mirror, "list").stdout

    site.both(
        """CREATE TABLE new AS TABLE kinds; UPDATE new SET exact = exact * 2;
           DROP TABLE kinds; ALTER TABLE new RENAME TO kinds; GRANT SELECT ON kinds TO reader"""
    )
    site.refuses("SELECT exact FROM kinds", "rewritten column exact")
    site.days.store(site.mirror)
    history(site.mirror, "pack", "--now")
    (command,) = (text for kind, text in MANUAL if kind == "sh" and "--using" in text)
    ours = {"readings": "kinds", "value": "exact", "old * 1000": "old * 2"}
    history(site.mirror, "settle", *(ours.get(word, word) for word in shlex.split(command)[5:]))
    site.equals("SELECT * FROM kinds")


def check_awkward_rewrites(site):
    changed = {
        "ok": ("bool", "nullif({}, false)"),
        "odd": ("numeric(2, 2)", "{} / 10"),
        "small": ("int", "CASE abs({0}) WHEN -{0} THEN {0} * 2 END"),
        "since": ("timestamp", "nullif({}, '02/03/1901')"),
    }
    site.both("ALTER TABLE kinds ADD flag int DEFAULT 0, ADD seen bool DEFAULT false")
    site.days.store(site.mirror)
    history(site.mirror, "pack", "--now")
    site.h.primary.sql("VACUUM FULL kinds")
    site.equals("SELECT * FROM kinds")
    for column, (kind, using) in changed.items():
        site.both(f"ALTER TABLE kinds ALTER {column} TYPE {kind} USING {using.format(column)}")
    site.refuses("SELECT ok FROM kinds", "rewritten column ok")
    site.equals("SELECT id, day FROM kinds")
    # The keeper has yet to see it, so this must not replace the decision on the column's first rewrite.
    early = history(site.mirror, "settle", "--table=kinds", "--column=small", "--using=old * 2", check=False)
    assert "pack --now" in early.stderr
    site.days.store(site.mirror)
    history(site.mirror, "pack", "--now")
    for column, (_, using) in changed.items():
        history(
            site.mirror, "settle", "--table=kinds", f"--column={column}", f"--using={using.format('old')}"
        )
    site.equals("SELECT * FROM kinds")
    with site.session() as session:
        session.execute("SET datestyle = 'ISO, DMY'")
        assert session.execute("SELECT count(*) FROM kinds WHERE isfinite(since)").fetchone() == (0,)
    site.both("ALTER TABLE kinds DROP flag, DROP seen")


def check_rewritten_keys_and_times(site):
    """Each closed day has the same keys and times as before, but for other rows."""
    site.h.primary.sql(
        """ALTER TABLE kinds ALTER id TYPE uuid USING md5((21 - odd * 100)::int::text)::uuid;
           ALTER TABLE events ALTER stamp TYPE int8 USING stamp + 1440000"""
    )
    site.refuses("SELECT id FROM kinds", "rewritten column id")
    site.refuses("SELECT count(*) FROM events", "rewritten column stamp")


def check_columns_that_were_filled(site):
    """The catalog shows no sign of either, before the keeper has seen them or after."""
    site.h.primary.sql("ALTER TABLE kinds ADD copied int, ADD wider int8; UPDATE kinds SET copied = small")
    site.refuses("SELECT copied FROM kinds", "column copied of kinds is not known")
    site.days.store(site.mirror)
    history(site.mirror, "pack", "--now")
    site.h.primary.sql("UPDATE kinds SET copied = NULL")
    site.refuses("SELECT copied FROM kinds", "rewritten column copied of kinds")
    with site.session() as session:
        assert session.execute("SELECT count(wider) FROM kinds").fetchone() == (0,)
    site.h.primary.sql(
        """UPDATE kinds SET wider = small; ALTER TABLE kinds DROP small, DROP copied;
           ALTER TABLE kinds RENAME wider TO small"""
    )
    site.refuses("SELECT small FROM kinds", "column small of kinds was another column|rewritten values")


def check_what_is_closed(site):
    site.h.primary.sql(
        """CREATE FUNCTION lent() RETURNS bigint SECURITY DEFINER RETURN (SELECT count(*) FROM readings);
           CREATE FUNCTION has_old(int) RETURNS bool STABLE
             RETURN (SELECT count(*) > 99 FROM readings WHERE tag = $1);
           CREATE FUNCTION count_of(int) RETURNS bigint STABLE
             RETURN (SELECT count(ts) + $1 FROM readings);
           CREATE VIEW busy AS SELECT id FROM tags WHERE count_of(id) > 99; GRANT SELECT ON busy TO clerk;
           CREATE FUNCTION busy_tags() RETURNS SETOF int STABLE LANGUAGE sql AS 'TABLE busy';
           CREATE VIEW nested AS SELECT * FROM peaks;
           CREATE TABLE secrets AS SELECT 1 tag; ALTER TABLE secrets ENABLE ROW LEVEL SECURITY;
           CREATE POLICY direct ON secrets TO reader
             USING ((SELECT count(*) > 99 FROM readings r WHERE r.tag = 1));
           CREATE POLICY called ON secrets TO crew USING (has_old(tag));
           ALTER TABLE kinds ENABLE ROW LEVEL SECURITY; CREATE POLICY good ON kinds TO crew USING (ok);
           CREATE TABLE parent (); GRANT SELECT ON parent TO reader;
           GRANT SELECT ON nested TO clerk; GRANT SELECT ON secrets TO reader;
           GRANT SELECT ON secrets, kinds TO crew;
           ALTER TABLE readings ALTER note TYPE int USING 1,
             ADD serial int GENERATED ALWAYS AS (tag + 1) STORED"""
    )
    site.refuses("SELECT * FROM readings", "permission denied for table", "crew")
    site.refuses("SELECT tag FROM readings WHERE false", "permission denied for table", "clerk")
    site.refuses("SELECT * FROM peaks", "history of view peaks", "clerk")
    site.refuses("SELECT * FROM nested", "history of view nested", "clerk")
    site.refuses("SELECT * FROM kinds", "history of table kinds", "crew")
    site.refuses("SELECT lent()", "history of function lent")
    turn_on = "set_config('pgdiode.history', 'on', false)"
    for role, source in ("crew", "secrets"), ("clerk", "busy"), ("clerk", "busy_tags()"):
        site.refuses(f"SELECT * FROM {source}", "history of function (has_old|count_of)", role)
        for query in (
            f"BEGIN; DECLARE c CURSOR FOR SELECT * FROM {source}; SET pgdiode.history = on; FETCH c",
            f"SELECT * FROM {source} WHERE (SELECT {turn_on}) = 'on'",
        ):
            with site.mirror.connect(user=role) as session, pytest.raises(psycopg.Error, match="on during"):
                session.execute(query)
    with site.mirror.connect(user="reader") as session:
        assert session.execute(f"SELECT {turn_on}, has_old(id) FROM tags WHERE id = 1").fetchone()[1]
    with site.session() as session:
        assert session.execute("SELECT count(*) FROM readings WHERE tag = 1").fetchone()[0] > 99
        assert session.execute("TABLE secrets").fetchall() == []
        assert session.execute("TABLE kinds").fetchall() == []
    site.refuses("SELECT note FROM readings", "column note of readings had another type")
    site.refuses("SELECT serial FROM readings", "column serial of readings is not known")
    site.refuses("SELECT * FROM ONLY events", "with ONLY")
    site.refuses("SELECT ctid FROM events", "with system columns")
    site.refuses("SELECT * FROM events TABLESAMPLE system (1)", "with TABLESAMPLE")
    site.refuses("COPY kinds TO STDOUT", "by COPY")
    site.h.primary.sql("ALTER TABLE kinds INHERIT parent; ALTER TABLE events RENAME TO log")
    site.refuses("SELECT FROM parent", "through its parent")
    site.refuses("SELECT FROM log", "under its former name")
    site.h.primary.sql(
        """CREATE TABLE moved AS TABLE log; DROP TABLE log;
           CREATE VIEW events AS TABLE moved; GRANT SELECT ON events TO reader"""
    )
    site.refuses("SELECT FROM events", "events is now a view")


def test_days_in_doubt_fail_the_queries_that_touch_them_until_they_are_settled(create_lab, cleanup):
    # The vault keeps under a second, but for what the keeper needs.
    site = Site(create_lab, cleanup, seed=1, settings={"past.keep_days": 0.00001})
    days, mirror, primary = site.days, site.mirror, site.h.primary
    everything = "SELECT count(*) FROM readings"

    # The keeper is late, and then crashes as it catches up.
    with keeper_held(mirror):
        for _ in range(5):
            site.live_a_day()
        site.refuses(everything, "is behind")
        site.doubt(RULES, -4, -2)
        copies = set(mirror.data_dir.glob("vault/*/snapshots/*.copy"))
        send_a_copy(site.h)
        wait_for(lambda: set(mirror.data_dir.glob("vault/*/snapshots/*.copy")) - copies, "a copy", PATIENCE)
        days.store(mirror)
        mirror.wait_until(lambda status: "behind its vault" in str(status["warnings"]), "warn", PATIENCE)
        site.compare()
        packing = wait_for(
            lambda: [pid for pid, title in mirror.titles().items() if "history pack" in title],
            "a packing",
            PATIENCE,
        )
        listed = mirror.data_dir / "history/_records/readings/list.jsonl"
        size = listed.stat().st_size
    wait_for(lambda: listed.stat().st_size > size, "its first slice", PATIENCE, 0.002)
    end(packing)
    mirror.kill()
    mirror.start()
    site.compare()
    days.pack(mirror)
    site.doubts.clear()
    site.compare()

    # A row comes for a day that the plant has dropped, and others bear times to come.
    site.both(
        f"""INSERT INTO readings (tag, ts)
            VALUES (5, {days.time(-5.45)}), (6, {days.time(30)}), (7, 'infinity')"""
    )
    with keeper_held(mirror):
        days.pass_a_day()
        site.write(days.today)
        days.store(mirror)
        mirror.stop()
    for fault in "failed_sync", "wrong_write":
        site.pack_on_a_bad_disk(fault)
    mirror.start()
    days.pack(mirror)
    site.doubt(["readings"], -6, -6)
    site.compare()
    with site.session() as prepared:
        prepared.execute(f"PREPARE counted AS {everything}")
        with pytest.raises(psycopg.Error, match="has late rows"):
            prepared.execute("EXECUTE counted")
        site.settle("--keep")
        site.judge(prepared, "EXECUTE counted", site.twins("reader", everything), False)
    site.compare()

    # The plant removes rows early: those of the future, some tags', the very oldest, and a whole day's.
    cut = days.today - KEEPS + 3
    site.retain(cut)
    primary.sql(f"DELETE FROM readings WHERE ts < {days.time(cut + 2)} AND tag < 3 OR ts > {days.time(29)}")
    primary.sql(f"DELETE FROM events WHERE stamp < {days.seconds(cut + 0.04)}000")
    primary.sql(f"DELETE FROM kinds WHERE day = '{days.date(cut + 2)}'")
    for table in RULES:
        site.refuses(f"SELECT count(*) FROM {table}", "sooner than plant_keeps_days")
    site.doubt(RULES, cut, 99)
    site.compare()
    days.store(mirror)
    history(mirror, "pack", "--now")
    site.refuses(everything, "is disputed")
    site.settle("--keep")
    site.compare()
    primary.sql(f"INSERT INTO kinds SELECT * FROM twin.kinds WHERE day = '{days.date(cut + 2)}'")
    site.refuses("SELECT count(*) FROM kinds", "yet to compare")
    days.store(mirror)
    history(mirror, "pack", "--now")
    site.compare()

    # A restore takes a drafted day away, from the twins too.
    primary.stop()
    backup = Snapshot(primary)
    plant.start(primary)
    site.both(f"INSERT INTO readings (tag, ts) SELECT generate_series(1, 19), {days.time(days.today + 0.01)}")
    site.both(f"INSERT INTO events VALUES ('alone', {days.seconds(days.today + 0.3)}001)")
    days.pass_a_day()
    days.pack(mirror)
    fork_and_reseed(site.h, backup)
    site.refuses(everything, "sooner than plant_keeps_days|is disputed")
    days.store(mirror)
    history(mirror, "pack", "--now")
    site.refuses("SELECT count(*) FROM events", "is disputed")
    site.doubt(["readings", "events"], days.today - 1, days.today - 1)
    site.compare()
    site.settle("--leave-out")
    site.compare()

    # A gap hides a day until the plant has dropped it, but for a row that came before the gap.
    before_the_gap = f"{days.seconds(days.today + 0.3)}001"
    site.both(f"INSERT INTO events VALUES ('early', {before_the_gap})")
    days.store(mirror)
    site.h.sender.stop()
    plant.drop_slot(primary)
    hidden = days.today
    site.write(hidden)
    days.turn_to(hidden + KEEPS + 1)
    site.retain(hidden + 1)
    plant.recycle_wal(primary)
    site.h.sender.start()
    wait_for_cause(mirror, "halted", "gap", PATIENCE)
    mirror.run("reseed")
    site.refuses(everything, "is behind|is disputed")
    days.pack(mirror)
    site.refuses(f"{everything} WHERE ts = {days.time(hidden)}", "is disputed")
    site.doubt(RULES, cut, hidden + 1)
    site.compare()
    history(mirror, "settle", "--table=events", f"--day={days.date(hidden)}", "--keep")
    site.equals(f"SELECT * FROM events WHERE stamp = {before_the_gap}")

    history(mirror, "expire", f"--before={days.date(-5)}")
    site.refuses(f"{everything} WHERE ts < {days.time(-3)}", "has been expired")
    site.doubt(RULES, -99, -6)
    file = mirror.data_dir / f"history/readings/{days.date(-3)}.parquet"
    site.files_seen[next(path for path in site.files_seen if path.exists() and path.samefile(file))] = None
    file.write_bytes(file.read_bytes().replace(b"PAR1", b"PAR1\0", 1)[:-1])
    site.refuses(f"{everything} WHERE ts = {days.time(-3)}", "missing or damaged")
    site.doubt(["readings"], -3, -3)
    site.compare()
    with keeper_held(mirror):
        index = site.records / "events/index"
        index.write_bytes(index.read_bytes()[:-1])
        site.refuses(f"SELECT FROM events WHERE stamp > {days.seconds(days.today)}000", "is missing")
    assert site.outcomes["equal"] > 150 and site.outcomes["refused"] > 30, site.outcomes


def test_a_mirror_that_began_later_refuses_the_days_that_only_its_sibling_has(create_lab, cleanup):
    site = Site(create_lab, cleanup, seed=2, mirrors=2)
    older, younger = site.h.mirrors
    site.retain(-5)
    site.live_a_day()
    site.days.pack(older)
    site.days.store(younger)
    younger.stop()
    younger.configure(SETTINGS)
    younger.start()
    site.days.pack(younger)
    wait_for(lambda: "a sibling has more of readings" in younger.log(), "it to compare", PATIENCE)
    site.h.sync(PATIENCE)
    count = "SELECT count(*) FROM readings"
    for _ in range(8):
        with site.session(on_hub=True) as session:
            site.judge(session, count, site.twins("reader", count), False)
    # The younger could answer the first scan, and each person's routes have their own order of mirrors.
    recent = f"SELECT count(*) FROM events WHERE stamp >= {site.days.seconds(0)}000"
    both = f"SELECT ({recent}), ({count})"
    for _ in range(8):
        with site.session(on_hub=True) as session:
            site.judge(session, both, site.twins("reader", both), False)
    for role in ROLES:
        with site.hub.session(role, dbname="north", options="-cpgdiode.history=on") as route:
            site.judge(
                route, "SELECT count(*) FROM events", site.twins(role, "SELECT count(*) FROM events"), False
            )

    older.stop()
    with site.hub.session("reader", dbname="north", options="-cpgdiode.history=on") as route:
        site.judge(route, recent, site.twins("reader", recent), False)
    with younger.connect(options="-cpgdiode.history=on") as session:
        with pytest.raises(psycopg.Error, match="began the history of readings late"):
            session.execute(count)
        since = f"{count} WHERE ts >= '{site.days.date(-4)} UTC'"
        assert as_text(session.execute(since)) == site.twins("reader", since)
    assert "a sibling has more" not in older.log()


def test_a_hub_asks_only_mirrors_that_keep_the_table_and_the_manual_holds(create_lab, cleanup):
    site = Site(create_lab, cleanup, seed=2, mirrors=2)
    keeper, other = site.h.mirrors
    site.retain(-5)
    site.h.sync(PATIENCE)
    count = "SELECT count(*) FROM readings"
    wanted = site.twins("reader", count)
    with other.connect() as session:
        session.execute("SET pgdiode.history = on")
        assert session.execute("SHOW pgdiode.history").fetchone() == ("on",)
        with pytest.raises(psycopg.Error, match="keeps no history"):
            session.execute(count)
    for _ in range(8):
        with site.session(on_hub=True) as session:
            site.judge(session, count, wanted, False)
            session.execute("SET pgdiode.history = off")
            assert as_text(session.execute(count)) != wanted
    for role in "reader", "clerk":
        with site.hub.session(role, dbname="north", options="-cpgdiode.history=on") as route:
            site.judge(route, "SELECT count(ts) FROM readings", wanted, False)

    query, on_hub, on_mirror = (text for kind, text in MANUAL if kind == "sql")
    with site.session(on_hub=True) as session:
        year = {"2025-01-01": site.days.date(-300), "2026-01-01": site.days.date(1)}
        *_, query = re.sub("|".join(year), lambda date: year[date[0]], query).strip(";\n").split(";")
        assert as_text(session.execute(query)) == site.twins(
            "reader", "SELECT max(value) FROM readings WHERE isfinite(ts)"
        )
        covered = {row[1]: row[2:] for row in session.execute(on_hub)}
    times = (datetime.fromtimestamp(site.days.seconds(day), UTC) for day in (-KEEPS, 3 - KEEPS))
    assert covered["public.events"] == (*times, 0, None) and len(covered) == 3
    assert {row[0]: (*row[1:], None) for row in keeper.sql(on_mirror)} == covered

    # As a second historian, the other mirror keeps nothing, and then one table alone.
    (entry,) = site.hub.config()["historian"]
    both = [
        entry | {"name": name, "mirrors": [mirror.address(2)]}
        for name, mirror in (("north", keeper), ("south", other))
    ]
    site.hub.reload({"historian": both})
    with site.session(on_hub=True) as session:
        with pytest.raises(psycopg.Error, match='"south" has no mirror that keeps history'):
            session.execute(count)
        site.judge(session, f"{count} WHERE historian = 'north'", wanted, False)
    site.days.store(other)
    other.stop()
    other.configure({key: value for key, value in SETTINGS.items() if ".readings." not in key})
    other.start()
    site.days.pack(other)
    wait_for(other.answers, "it to open", PATIENCE)
    for query in count, "SELECT count(*) FROM plain":
        with site.session("reader" if query == count else "clerk", on_hub=True) as session:
            with pytest.raises(psycopg.Error, match="keeps no history of readings, as another"):
                session.execute(query)
            both_have = f"SELECT count(*) >= 0 FROM events WHERE stamp >= {site.days.seconds(-5)}000"
            assert session.execute(both_have).fetchone() == (True,)
