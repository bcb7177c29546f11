"""A server of the past has yesterday's rows and today's rights. `--out` needs only stock PostgreSQL."""

import pytest
from restore_tools import KEEPS_PAST, answer, restore, wait_for_answer, wait_until_kept
from steps import add_standby, ended, insist

from lab import plant, wait_for

_THEN = """
CREATE ROLE leaver LOGIN PASSWORD 'leaver' IN ROLE pgdiode_readers;
CREATE ROLE payroll;
CREATE ROLE alice LOGIN PASSWORD 'stolen' BYPASSRLS IN ROLE pgdiode_readers, payroll;
CREATE ROLE promoted LOGIN PASSWORD 'promoted' IN ROLE pgdiode_readers;
ALTER ROLE alice SET app.site = '1';
CREATE TABLE readings (n int) PARTITION BY RANGE (n);
CREATE TABLE readings_old PARTITION OF readings FOR VALUES FROM (1) TO (101);
INSERT INTO readings SELECT generate_series(1, 100);
CREATE TABLE revoked AS SELECT 1 n, 2 secret;
CREATE TABLE dropped AS SELECT 3 n;
CREATE TABLE allowed AS SELECT 4 n;
CREATE TABLE wages AS SELECT 5 n;
CREATE TABLE granted AS SELECT 6 n;
REVOKE ALL ON wages, granted FROM pgdiode_readers;
GRANT SELECT ON wages TO payroll;
CREATE TABLE by_site AS SELECT generate_series(1, 3) site;
ALTER TABLE by_site ENABLE ROW LEVEL SECURITY;
CREATE POLICY own ON by_site USING (site::text = current_setting('app.site', true));
CREATE TABLE by_list AS SELECT 1 n;
ALTER TABLE by_list ENABLE ROW LEVEL SECURITY;
CREATE POLICY listed ON by_list USING (n IN (SELECT n FROM readings));
CREATE TABLE restricted AS SELECT 7 n;
CREATE VIEW narrowed AS SELECT n FROM wages;
CREATE VIEW over_narrowed AS SELECT n FROM narrowed;
CREATE VIEW same AS SELECT n FROM wages;
CREATE FUNCTION mended() RETURNS int SECURITY DEFINER LANGUAGE sql AS 'SELECT n FROM wages';
CREATE TABLE staff AS SELECT 'reader'::name who;
CREATE FUNCTION "IsStaff"() RETURNS bool LANGUAGE plpgsql
    AS 'BEGIN RETURN EXISTS (SELECT FROM Staff WHERE who = SESSION_USER); END';
CREATE FUNCTION staff_wages() RETURNS int SECURITY DEFINER LANGUAGE sql
    AS 'SELECT n FROM wages WHERE "IsStaff"()';
CREATE TABLE by_function AS SELECT 1 n;
ALTER TABLE by_function ENABLE ROW LEVEL SECURITY;
CREATE POLICY listed ON by_function USING ("IsStaff"());
CREATE VIEW by_join AS SELECT n FROM wages, staff WHERE who = current_user;
CREATE VIEW by_group_list AS SELECT n FROM wages, staff WHERE pg_has_role(who, 'USAGE');
CREATE VIEW by_group AS SELECT n FROM wages WHERE pg_has_role('pgdiode_readers', 'USAGE');
CREATE VIEW joined AS SELECT n FROM wages, staff;
CREATE VIEW joined_and_allowed AS TABLE joined;
CREATE MATERIALIZED VIEW stored AS TABLE joined;
CREATE VIEW self_joined AS SELECT n FROM wages JOIN wages list USING (n);
CREATE VIEW with_once AS WITH w AS (TABLE wages) SELECT n FROM w;
CREATE VIEW windowed AS SELECT n FROM (SELECT n, bool_or(n > 0) OVER () shown FROM wages) w WHERE shown;
CREATE VIEW with_twice AS WITH "a w" AS (TABLE wages) SELECT n FROM "a w" JOIN "a w" list USING (n);
CREATE FUNCTION listed() RETURNS bool LANGUAGE plpgsql
    AS $$DECLARE yes bool; BEGIN EXECUTE 'SELECT true FROM st' || 'aff' INTO yes; RETURN yes; END$$;
CREATE VIEW by_dynamic_sql AS SELECT n FROM wages WHERE listed();
CREATE VIEW by_xml AS SELECT n FROM wages WHERE query_to_xml('TABLE staff', true, true, '')::text <> '';
CREATE FUNCTION dynamic_wages() RETURNS SETOF int SECURITY DEFINER LANGUAGE plpgsql
    AS $$BEGIN RETURN QUERY EXECUTE 'SELECT n FROM wa' || 'ges, st' || 'aff'; END$$;
CREATE FUNCTION opened(int, text) RETURNS int SECURITY DEFINER RETURN (TABLE joined);
CREATE FUNCTION in_c(text) RETURNS text LANGUAGE c STRICT AS '$libdir/fuzzystrmatch', 'soundex';
CREATE EXTENSION fuzzystrmatch;
ALTER FUNCTION dmetaphone STABLE;
CREATE VIEW by_c AS SELECT n FROM wages WHERE dmetaphone('a') <> '';
CREATE VIEW by_immutable_c AS SELECT n FROM wages WHERE soundex('a') <> '';
CREATE VIEW report AS SELECT count(*) FROM readings, staff WHERE listed();
CREATE VIEW audit AS SELECT n FROM granted, staff;
CREATE FUNCTION passes(int, int) RETURNS bool LANGUAGE sql AS 'SELECT true';
CREATE OPERATOR === (function = passes, leftarg = int, rightarg = int);
CREATE VIEW by_operator AS SELECT n FROM wages WHERE n === 1;
CREATE FUNCTION wrapper(int) RETURNS bool LANGUAGE sql AS 'SELECT passes($1, 1)';
CREATE VIEW by_wrapper AS SELECT n FROM wages WHERE wrapper(n);
ALTER DATABASE postgres SET lo_compat_privileges = on;
CREATE SCHEMA closed CREATE TABLE t (n int);
SELECT lo_from_bytea(77, 'x');
GRANT SELECT ON LARGE OBJECT 77 TO pgdiode_readers"""

_SINCE = """
DROP ROLE leaver;
ALTER ROLE alice PASSWORD 'alice' NOBYPASSRLS;
ALTER ROLE alice SET app.site = '2';
REVOKE payroll FROM alice;
ALTER ROLE promoted SUPERUSER;
CREATE ROLE "O'Neil, \\""é"" " LOGIN PASSWORD 'new' IN ROLE pgdiode_readers;
GRANT SELECT ON granted TO "O'Neil, \\""é"" ";
DROP TABLE readings_old, dropped, allowed;
REVOKE ALL ON revoked FROM pgdiode_readers;
GRANT SELECT (n) ON revoked TO pgdiode_readers;
ALTER TABLE restricted ENABLE ROW LEVEL SECURITY;
CREATE OR REPLACE VIEW narrowed AS SELECT n FROM wages WHERE false;
CREATE OR REPLACE FUNCTION mended() RETURNS int SECURITY DEFINER LANGUAGE sql AS 'SELECT 0';
DELETE FROM staff;
CREATE OR REPLACE FUNCTION passes(int, int) RETURNS bool LANGUAGE sql AS 'SELECT false';
ALTER DATABASE postgres RESET ALL;
ALTER DATABASE works RENAME TO locked_away;
REVOKE ALL ON DATABASE locked_away FROM PUBLIC, alice;
REVOKE ALL ON SCHEMA closed FROM pgdiode_readers;
REVOKE ALL ON FUNCTION pi FROM PUBLIC;
REVOKE ALL ON LARGE OBJECT 77 FROM pgdiode_readers;
DO $$ BEGIN FOR n IN 1..600 LOOP
    EXECUTE format('CREATE ROLE crowd_%s; GRANT SELECT ON wages TO crowd_%1$s', n);
END LOOP; END $$"""
_AUDITOR = 'O\'Neil, \\"é" ', "new"

_EXPECTED = {
    ("SELECT count(*) FROM readings",): 100,
    ("SELECT 1", "leaver"): "no login",
    ("SELECT 1", "promoted"): "no login",
    ("SELECT 1", "alice", "stolen"): "no login",
    ("SELECT sum(site) FROM by_site", "alice"): 2,
    ("TABLE wages", "alice"): "denied",
    ("SELECT count(*) FROM readings", *_AUDITOR): 100,
    ("TABLE granted", *_AUDITOR): 6,
    ("TABLE granted",): "denied",
    ("SELECT n FROM revoked",): 1,
    ("SELECT secret FROM revoked",): "denied",
    ("TABLE dropped",): "denied",
    ("TABLE allowed",): 4,
    ("TABLE by_list",): "denied",
    ("TABLE restricted",): "denied",
    ("TABLE narrowed",): "denied",
    ("TABLE over_narrowed",): "denied",
    ("TABLE same",): 5,
    ("SELECT mended()",): "denied",
    ("SELECT staff_wages()",): "denied",
    ("TABLE by_function",): "denied",
    ("TABLE by_join",): "denied",
    ("TABLE by_group_list",): "denied",
    ("TABLE by_group",): 5,
    ("TABLE joined",): "denied",
    ("TABLE joined_and_allowed",): 5,
    ("TABLE stored",): "denied",
    ("TABLE self_joined",): "denied",
    ("TABLE with_once",): 5,
    ("TABLE windowed",): "denied",
    ("TABLE with_twice",): "denied",
    ("TABLE by_dynamic_sql",): "denied",
    ("TABLE by_xml",): "denied",
    ("SELECT dynamic_wages()",): "denied",
    ("SELECT opened(1, '')",): 5,
    ("SELECT in_c('a')",): "denied",
    ("TABLE by_c",): "denied",
    ("TABLE by_immutable_c",): 5,
    ("TABLE report",): 100,
    ("TABLE audit",): "denied",
    ("TABLE audit", *_AUDITOR): 6,
    ("TABLE by_operator",): "denied",
    ("TABLE by_wrapper",): "denied",
    ("SELECT 1", "alice", "alice", "works"): "no login",
    ("SELECT count(*) FROM closed.t",): "denied",
    ("SELECT pi()",): "denied",
    ("SELECT lo_get(77)",): "denied",
    (
        "SELECT count(*) FROM pg_roles WHERE rolname ~ 'crowd'"
        " AND has_table_privilege(rolname, 'wages', 'SELECT')",
    ): 600,
}


def add_works(historian):
    historian.primary.sql("CREATE DATABASE works TEMPLATE template0")
    historian.primary.sql("GRANT CONNECT ON DATABASE works TO alice")


@pytest.mark.every_version
def test_readers_have_todays_rights_and_go_on_losing_them(start_lab):
    h = start_lab(lambda h: h.primary.sql(_THEN), config=KEEPS_PAST).historian
    add_works(h)
    then = wait_until_kept(h)
    insist(h.primary, _SINCE)
    add_works(h)
    wait_for_answer(1, h.mirrors[0], "SELECT 1", "alice", "alice", "works")
    wait_for_answer(6, h.mirrors[0], "TABLE granted", *_AUDITOR)

    allowed = ["allowed", "by_site", "joined_and_allowed", "opened(integer,text)"]
    with restore(h, then, *(f"--allow=public.{name}" for name in allowed)) as past:
        assert {question: answer(past, *question) for question in _EXPECTED} == _EXPECTED, past.log()
        assert "public.dropped" in past.log()
        edit = "SELECT binary_upgrade_set_missing_value('pg_class'::regclass, '', '')"
        with pytest.raises(Exception, match="only be called when server is in binary upgrade mode"):
            past.sql(edit)

        with past.connect() as reader, past.connect(user="alice", password="alice") as alice:
            reader.execute("PREPARE again AS TABLE same; EXECUTE again")
            h.primary.sql("ALTER ROLE alice PASSWORD 'newer'; REVOKE ALL ON same FROM pgdiode_readers")
            wait_for(lambda: ended(alice), "the session to end")
            wait_for_answer(1, past, "SELECT 1", "alice", "newer")
            assert answer(past, "SELECT 1", "alice") == "no login"
            with pytest.raises(Exception, match="permission denied for view same"):
                reader.execute("EXECUTE again")
            assert reader.execute("SELECT count(*) FROM readings").fetchone() == (100,)


def test_stock_postgresql_starts_a_directory_that_was_written_across_a_failover(
    create_lab, add_tablespace, cleanup
):
    lab = create_lab(config=KEEPS_PAST, primary_settings={"timezone": "Asia/Tokyo"})
    h = lab.historian
    spare = add_standby(lab)
    cleanup.callback(spare.kill)
    lab.start()
    lab.wait_until_ready()
    wait_until_kept(h)
    h.primary.sql("INSERT INTO ticks (era) VALUES ('before')")
    h.sync()
    plant.fail_over(h, spare, crash=False)
    add_tablespace(h, "late")
    h.primary.sql("INSERT INTO ticks (era) VALUES ('after')")
    then = wait_until_kept(h)
    h.primary.sql("DELETE FROM ticks")
    wait_until_kept(h)

    out = lab.site.home / "out"
    h.mirrors[0].run("restore", f"--at={then}", f"--out={out}")
    assert "is not empty" in h.mirrors[0].run("restore", f"--at={then}", f"--out={out}", check=False).stderr
    start = ["start", "-D", out, "-l", out / "log", "-o", f"-k {out} -c shared_buffers=8MB"]
    lab.site.run([h.primary.bin_dir / "pg_ctl", *start])
    query = (
        "SELECT string_agg(era, ',' ORDER BY id), (SELECT count(*) FROM late), pg_is_in_recovery(),"
        " current_setting('timezone') FROM ticks"
    )
    shown = lab.site.run([h.primary.bin_dir / "psql", "-h", out, "-U", "postgres", "-Atc", query]).stdout
    assert shown == "before,after|10000|f|Asia/Tokyo\n"
