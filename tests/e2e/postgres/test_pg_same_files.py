"""The two machines may have other time zones, dictionaries and locales. No answer differs for that."""

import re
import shutil
import subprocess
from pathlib import Path

import psycopg
import pytest
from kits.standbys import first_answer, on_plant, own_copy
from plant_extras import LOCALE, add_locale
from plant_tools import PATIENCE, answer, wait_for_answer

from lab import wait_for

pytestmark = pytest.mark.cold

# Summer time last began in 2020, and by newer rules in 2024 or never.
RULES = """
Rule Test 1990 {last} - Oct Sun>=1 0:00 1:00 -
Rule Test 1991 max - Mar Sun>=22 0:00 0 -
Zone {name} -4:00 Test -04/-03
"""
DAY = "SELECT sum(n)::int FROM readings WHERE at::date = '2022-01-02'"
READINGS = """
CREATE TABLE readings AS SELECT timestamptz '2022-01-01 00:00+00' + n * interval '1h' AS at, n
FROM generate_series(0, 99) n
"""


def installed(primary):
    """The directories of the server's time zones and dictionaries."""
    facts = dict(primary.sql("SELECT name, setting FROM pg_config"))
    system = re.search("--with-system-tzdata=([^']+)", facts["CONFIGURE"])
    share = Path(facts["SHAREDIR"])
    return Path(system[1]) if system else share / "timezone", share / "tsearch_data"


def set_rules(zones, name, last):
    (zones / name).unlink(missing_ok=True)
    zic = shutil.which("zic") or "/usr/sbin/zic"
    subprocess.run([zic, "-d", zones, "-"], input=RULES.format(name=name, last=last), text=True, check=True)


def fails(mirror, query):
    with mirror.connect() as session:
        try:
            session.execute(query)
        except psycopg.DatabaseError:
            return True
    return False


@pytest.mark.three_versions
def test_the_plants_rules_for_time_zones_count(start_lab, monkeypatch):
    zones = {}

    def prepare(h):
        directory = installed(h.primary)[0]
        zones["plant"] = own_copy(h.primary, directory, monkeypatch)
        zones["mirror"] = own_copy(h.mirrors[0], directory, monkeypatch)
        for name in ("America/Asuncion", "America/Lima"):
            set_rules(zones["plant"], name, 2020)
            set_rules(zones["mirror"], name, 2024)
        h.primary.configure({"timezone": "America/Asuncion"})
        h.primary.restart()
        h.primary.sql(READINGS)

    h = start_lab(prepare).historian
    mirror = h.mirrors[0]
    years = (
        "SELECT md5(string_agg(to_char(t, 'YYYY-MM-DD HH24:MI TZ'), '')) "
        "FROM generate_series(timestamptz '1900-01-01 00:00+00', '2200-01-01 00:00+00', '61h') t"
    )
    there = "SELECT (timestamptz '2022-01-01 12:00+00' AT TIME ZONE '{}')::text".format
    assert first_answer(mirror, DAY) == on_plant(h, DAY) == 948
    assert answer(mirror, years) == on_plant(h, years)
    assert fails(mirror, there("America/Lima"))
    assert answer(mirror, there("Europe/Berlin")) == "2022-01-01 13:00:00"
    assert "as the plant's: America/Lima. Hint" in " ".join(mirror.status()["warnings"])

    # An update of the mirror's machine ends no session.
    with mirror.connect() as session:
        set_rules(zones["mirror"], "America/Asuncion", "max")
        set_rules(zones["mirror"], "America/Lima", 2020)
        set_rules(zones["mirror"], "Europe/Berlin", 2020)
        wait_for(lambda: fails(mirror, there("Europe/Berlin")), "the update to be seen", PATIENCE)
        wait_for(lambda: not fails(mirror, there("America/Lima")), "the zone to be offered", PATIENCE)
        assert answer(mirror, there("America/Lima")) == on_plant(h, there("America/Lima"))
        assert session.execute(DAY).fetchone() == (948,) and answer(mirror, DAY) == 948

    # The plant's own counts from its restart.
    set_rules(zones["plant"], "America/Asuncion", "max")
    h.primary.restart()
    assert on_plant(h, DAY) == 924
    wait_for_answer(mirror, DAY, 924)
    assert first_answer(mirror, years) == on_plant(h, years)


def test_localtime_is_the_plants_and_only_differing_dictionaries_fail(start_lab, monkeypatch):
    def prepare(h):
        zones, dictionaries = installed(h.primary)
        for daemon, zone in ((h.primary, "Asia/Tokyo"), (h.mirrors[0], "America/Chicago")):
            own = own_copy(daemon, zones, monkeypatch)
            (own / "localtime").unlink(missing_ok=True)
            shutil.copy(own / zone, own / "localtime")
            own = own_copy(daemon, dictionaries, monkeypatch)
            (daemon.home / "plant.syn").write_text("xfmr transformer\n")
            (own / "plant.syn").symlink_to(daemon.home / "plant.syn")
            if daemon is h.primary:
                for name, line in (("english.stop", "pump\n"), ("unaccent.rules", "\u2126\tOhm\n")):
                    (own / name).write_bytes((own / name).read_bytes() + line.encode())
        h.primary.configure({"timezone": "localtime"})
        h.primary.restart()
        h.primary.sql(
            f"{READINGS}; CREATE EXTENSION unaccent;"
            "CREATE TEXT SEARCH DICTIONARY plant (TEMPLATE = synonym, SYNONYMS = plant)"
        )

    h = start_lab(prepare).historian
    mirror = h.mirrors[0]
    same = (DAY, "SELECT ts_lexize('plant', 'xfmr')", "SELECT to_tsvector('german', 'die Pumpen')::text")
    assert [answer(mirror, query) for query in same] == [636, ["transformer"], "'pump':2"]
    assert [on_plant(h, query) for query in same] == [636, ["transformer"], "'pump':2"]
    search = "SELECT to_tsquery('english', 'pump & trip')::text"
    for query in (search, "SELECT unaccent('a')"):
        assert fails(mirror, query) and on_plant(h, query)
    status = mirror.wait_for_state("live", timeout=PATIENCE)
    assert "as the plant's: english.stop, unaccent.rules. Hint" in " ".join(status["warnings"])

    # The cure needs no restart, and an edit on the plant is followed.
    plants, own = (daemon.home / "own-tsearch_data" for daemon in (h.primary, mirror))
    shutil.copy(plants / "english.stop", own)
    wait_for(lambda: not fails(mirror, search), "the stop words to be offered", PATIENCE)
    assert answer(mirror, search) == on_plant(h, search) == "'trip'"
    (plants / "german.stop").write_text("pumpen\n")
    wait_for(lambda: fails(mirror, same[2]), "the edit to be seen", PATIENCE)


def test_only_the_role_whose_setting_is_rejected_here_is_refused(start_lab, monkeypatch):
    def prepare(h):
        add_locale(h.primary, monkeypatch)
        h.primary.sql("CREATE ROLE bob LOGIN PASSWORD 'secret' IN ROLE pgdiode_readers")
        h.primary.sql(f"ALTER ROLE bob SET lc_monetary = '{LOCALE}'")
        # The plant rejects this one too.
        h.primary.sql("ALTER ROLE reader SET default_text_search_config = absent")

    h = start_lab(prepare).historian
    mirror = h.mirrors[0]
    bob = {"user": "bob", "password": "secret"}
    with pytest.raises(psycopg.OperationalError, match="pg_hba.conf rejects"):
        mirror.connect(**bob).close()
    assert "the plant sets lc_monetary there" in mirror.value("SHOW pgdiode.refused")
    mirror.wait_for_state("live", timeout=PATIENCE)
    h.primary.sql("ALTER ROLE bob SET lc_monetary = 'POSIX'")
    wait_for_answer(mirror, "SHOW lc_monetary", "POSIX", **bob)

    # Nor does anybody get in between the replay of such a setting and the mirror's next look.
    h.primary.sql("CREATE TABLE marks (mark text)")
    h.sync(PATIENCE)
    shown = "SELECT current_setting('lc_monetary') || ' ' || (SELECT count(*) FROM marks)"
    for whose in ("ROLE bob", "ROLE bob IN DATABASE postgres"):
        wait_for_answer(mirror, shown, "POSIX 0", **bob)
        h.primary.sql(f"ALTER {whose} SET lc_monetary = '{LOCALE}'; INSERT INTO marks DEFAULT VALUES")
        wait_for(lambda: answer(mirror, shown, **bob) != "POSIX 0", "the change", PATIENCE, interval=0)
        for _ in range(20):
            assert answer(mirror, shown, **bob) is None
        h.primary.sql(f"ALTER {whose} SET lc_monetary = 'POSIX'; DELETE FROM marks")
