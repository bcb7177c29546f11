"""A locale differs between the two machines, though its version is the same."""

import contextlib
import shutil

import pytest
from kits.rights import postgres_from
from kits.zone_files import LOCALES, own_directory
from small_labs import bring_up
from steps import ask
from story import during

from lab import wait_for
from lab.plant import PATIENCE

pytestmark = pytest.mark.cold

ORDER = "SELECT string_agg(name, ' ' ORDER BY name) FROM tags"
DATABASES = {
    "by_default": ("LOCALE 'de_DE.UTF-8'", "", '"default"'),
    # The sender may not use that schema.
    "by_column": ("", "CREATE SCHEMA own; CREATE COLLATION own.de (locale = 'de_DE.UTF-8')", "own.de"),
    "sound": ("LOCALE 'en_US.UTF-8'", "", '"sv-x-icu"'),
    "latin": (
        "LOCALE 'en_US' ENCODING LATIN1",
        """CREATE COLLATION "a {""b" (provider = icu, locale = 'en-u-ks-level1', deterministic = false)""",
        '"a {""b"',
    ),
}


@pytest.mark.parametrize("major", [14, 18])
def test_only_the_databases_that_use_it_are_refused(create_lab, monkeypatch, major):
    lab = create_lab(receivers=1, pg_bin=postgres_from(major))
    primary, mirror = lab.historian.primary, lab.historian.mirrors[0]
    for name, (options, setup, collation) in DATABASES.items():
        primary.sql(f"CREATE DATABASE {name} TEMPLATE template0 {options}")
        primary.sql(f"GRANT CONNECT ON DATABASE {name} TO reader")
        with primary.connect(dbname=name) as session:
            session.execute(
                f"""{setup}; CREATE TABLE tags (name text COLLATE {collation});
                INSERT INTO tags VALUES ('ch'), ('d'); GRANT SELECT ON tags TO PUBLIC"""
            )
    own = own_directory(mirror, LOCALES, monkeypatch)
    for name in "C.utf8", "en_US", "en_US.utf8", "de_DE.utf8":
        shutil.copytree(LOCALES / name, own / name)
    shutil.copy(LOCALES / "cs_CZ.utf8/LC_COLLATE", own / "de_DE.utf8")  # There, "ch" follows "h".
    lab.start()
    lab.wait_until_ready()

    def outcome(database):
        return " ".join(filter(None, ask(mirror, ORDER, dbname=database)))

    for name in "sound", "latin":
        wait_for(lambda: outcome(name) == "ch d", f"{name} to answer", PATIENCE)
    for name in "by_default", "by_column":
        assert "rejects connection" in outcome(name)
    assert mirror.value("SHOW pgdiode.refused").count("has another order") == 2

    shutil.copy(LOCALES / "de_DE.utf8/LC_COLLATE", own / "new")
    (own / "new").rename(own / "de_DE.utf8/LC_COLLATE")
    mirror.stop()
    mirror.start()
    for name in DATABASES:
        wait_for(lambda: outcome(name) == "ch d", f"{name} to answer", PATIENCE)


def test_a_database_stays_refused_while_the_sender_has_yet_to_look_into_it(create_lab, monkeypatch):
    lab = create_lab(receivers=1)
    h, mirror = lab.historian, lab.historian.mirrors[0]
    h.primary.sql("CREATE DATABASE german TEMPLATE template0 LOCALE 'de_DE.UTF-8'")
    h.primary.sql("GRANT CONNECT ON DATABASE german TO reader")
    own = own_directory(mirror, LOCALES, monkeypatch)
    for name in "C.utf8", "en_US.utf8", "de_DE.utf8":
        shutil.copytree(LOCALES / name, own / name)
    shutil.copy(LOCALES / "cs_CZ.utf8/LC_COLLATE", own / "de_DE.utf8")
    lab.start()
    lab.wait_until_ready()

    def refused_for(words):
        return mirror.answers() and words in mirror.value("SHOW pgdiode.refused")

    wait_for(lambda: refused_for("has another order"), "the verdict", PATIENCE)
    # The sender leaves a database alone while a command has it locked.
    with h.primary.connect() as command:
        command.execute("BEGIN; ALTER DATABASE german RENAME TO renamed")
        h.sender.stop()
        h.sender.start()
        h.sync(PATIENCE)
        for _ in during(6):
            assert "rejects connection" in str(ask(mirror, "SELECT 1", dbname="german"))
        mirror.stop()
        mirror.start()
        wait_for(lambda: refused_for("has yet to be compared"), "a refusal with no verdict", PATIENCE)
        command.execute("ROLLBACK")
    wait_for(lambda: refused_for("has another order"), "the verdict", PATIENCE)


FORMATS = {
    "lc_monetary": ("1::money", "'$1.00'::money::numeric", "to_char(1, 'L9')"),
    "lc_numeric": ("to_char(1234.5, '9G999D9')", "to_number('1,234.5', '9G999D9')"),
    "lc_time": ("to_char(date '2022-10-01', 'TMMonth')", "to_date('October 2022', 'TMMonth YYYY')"),
}
WITHOUT_A_LOCALE = "to_char(date '2022-10-01', 'Month DD') || to_char(1.5, '9.9')"


@pytest.mark.parametrize("edited", FORMATS)
def test_only_the_queries_that_need_another_format_fail(create_lab, monkeypatch, edited):
    lab = create_lab(receivers=1, primary_settings=dict.fromkeys(FORMATS, "en_US.UTF-8"))
    primary, mirror = lab.historian.primary, lab.historian.mirrors[0]
    own = own_directory(mirror, LOCALES, monkeypatch)
    for name in "C.utf8", "en_US.utf8":
        shutil.copytree(LOCALES / name, own / name)
    shutil.copy(LOCALES / "de_DE.utf8" / edited.upper(), own / "en_US.utf8")
    bring_up(lab)

    for setting, expressions in {**FORMATS, None: [WITHOUT_A_LOCALE]}.items():
        for query in (f"SELECT {expression}" for expression in expressions):
            value, error = ask(mirror, query)
            if setting == edited:
                assert f"formats of {edited}" in error, query
            else:
                assert value == primary.value(query), query
    compiled = "-c jit=on -c jit_above_cost=0"
    query = FORMATS[edited][0].replace("1::", "n::").replace("1234.5", "n").replace("-01'", "-01' + n")
    assert "formats of" in ask(mirror, f"SELECT {query} FROM generate_series(1, 2) n", options=compiled)[1]
    assert f"{edited}=en_US.UTF-8" in str(mirror.status()["warnings"])


def test_a_running_mirror_keeps_its_locales_whatever_happens_to_their_files(create_lab, monkeypatch):
    lab = create_lab(receivers=1)
    primary, mirror = lab.historian.primary, lab.historian.mirrors[0]
    primary.sql("CREATE DATABASE german TEMPLATE template0 LOCALE 'de_DE.UTF-8'")
    primary.sql("GRANT CONNECT ON DATABASE german TO reader")
    primary.sql("ALTER DATABASE german SET lc_numeric = 'de_DE.UTF-8'")
    with primary.connect(dbname="german") as session:
        session.execute(
            "CREATE TABLE tags AS SELECT unnest('{ch,d}'::text[]) name; GRANT SELECT ON tags TO PUBLIC"
        )
    own = own_directory(mirror, LOCALES, monkeypatch)
    for name in "C.utf8", "en_US.utf8", "de_DE.utf8":
        shutil.copytree(LOCALES / name, own / name)
    bring_up(lab)
    german = own / "de_DE.utf8"
    query = f"SELECT ({ORDER}) || to_char(1.5, '9D9')"
    wait_for(lambda: ask(mirror, query, dbname="german")[0] == "ch d 1,5", "an answer", PATIENCE)

    def edit_in_place():
        shutil.copy(LOCALES / "cs_CZ.utf8/LC_COLLATE", german)
        shutil.copy(LOCALES / "en_US.utf8/LC_NUMERIC", german)

    changes = (
        edit_in_place,
        lambda: shutil.rmtree(german),
        lambda: shutil.copytree(LOCALES / "cs_CZ.utf8", german),
    )
    with contextlib.closing(mirror.connect(dbname="german")) as session:
        for number, change in enumerate(changes, 1):
            change()
            # A new setting makes the mirror check its machine again.
            primary.sql(f"ALTER SYSTEM SET default_statistics_target = {number}")
            primary.sql("SELECT pg_reload_conf()")
            wait_for(
                lambda: mirror.value("SHOW default_statistics_target") == str(number), "the setting", PATIENCE
            )
            assert session.execute(query).fetchone() == ("ch d 1,5",)
            assert ask(mirror, query, dbname="german")[0] == "ch d 1,5"

    mirror.stop()
    mirror.start()
    wait_for(lambda: "rejects connection" in str(ask(mirror, query, dbname="german")), "a refusal", PATIENCE)
    wait_for(lambda: "has another order" in str(ask(mirror, "SHOW pgdiode.refused")), "the reason", PATIENCE)


def test_a_locale_is_taken_up_once_it_is_installed(create_lab, monkeypatch):
    lab = create_lab(receivers=1)
    primary, mirror = lab.historian.primary, lab.historian.mirrors[0]
    primary.sql("CREATE DATABASE german TEMPLATE template0 LOCALE 'de_DE.UTF-8'")
    primary.sql("GRANT CONNECT ON DATABASE german TO reader")
    primary.sql("CREATE TABLE tags ()")  # So the mirror has something to serve meanwhile.
    own = own_directory(mirror, LOCALES, monkeypatch)
    for name in "C.utf8", "en_US.utf8":
        shutil.copytree(LOCALES / name, own / name)
    bring_up(lab)
    assert "rejects connection" in ask(mirror, "SELECT 1", dbname="german")[1]

    shutil.copytree(LOCALES / "de_DE.utf8", own / "new").rename(own / "de_DE.utf8")
    wait_for(lambda: ask(mirror, "SELECT upper('ä')", dbname="german")[0] == "Ä", "an answer", PATIENCE)
