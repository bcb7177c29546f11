"""An extension's package is updated on a mirror first, as the manual says."""

import re
from contextlib import closing
from pathlib import Path

import pytest
from handlers import HANDLER, handled, outcome_in
from kits.zone_files import fact, own_copy
from restore_tools import KEEPS_PAST, restore, wait_until_kept
from small_labs import bring_up
from steps import time_until

from lab import wait_for
from lab.plant import PATIENCE

UNIT = "SELECT unit FROM units"
# Only a parallel worker calls the library. PostgreSQL 16 renamed the setting.
IN_WORKER = """CREATE FUNCTION unit() RETURNS text PARALLEL SAFE LANGUAGE plpgsql
      AS $$BEGIN RETURN hstore('unit', 'bar')->'unit'; END$$;
    CREATE FUNCTION in_worker() RETURNS SETOF text LANGUAGE plpgsql AS $$BEGIN
      PERFORM set_config(name, 'on', true) FROM pg_settings
        WHERE name IN ('force_parallel_mode', 'debug_parallel_query');
      RETURN QUERY SELECT unit();
    END$$"""


def update(extensions):
    for name in "hstore", "intagg":
        control = extensions / f"{name}.control"
        old = re.search("default_version = '(.*)'", control.read_text())[1]
        (extensions / f"{name}--{old}--9.0.sql").touch()
        (extensions / "new").write_text(control.read_text().replace(f"'{old}'", "'9.0'"))
        (extensions / "new").rename(control)


@pytest.mark.cold
def test_only_calls_of_its_library_fail_until_the_plant_has_it_too(create_lab, monkeypatch):
    lab = create_lab(receivers=1)
    h = lab.historian
    primary, mirror = h.primary, h.mirrors[0]
    directory = Path(fact(primary, "SHAREDIR"), "extension")
    plants, own = (own_copy(daemon, directory, monkeypatch) for daemon in (primary, mirror))
    primary.restart()
    # The database's version is older than both packages. intagg has no library.
    primary.sql(
        f"""CREATE EXTENSION hstore VERSION '1.4'; CREATE EXTENSION intagg; CREATE EXTENSION citext;
        CREATE TABLE tags AS SELECT 1 AS id, 'unit=>bar'::hstore AS notes;
        CREATE INDEX ON tags USING gist (notes);
        ALTER FUNCTION akeys(hstore) SET search_path = public; ALTER FUNCTION avals(hstore) SECURITY DEFINER;
        {IN_WORKER};
        CREATE VIEW units AS SELECT notes->'unit' AS unit FROM tags; {HANDLER}"""
    )
    bring_up(lab)

    def outcome(query):
        with closing(mirror.connect()) as session:
            return outcome_in(session, query)

    def warns():
        return "hstore is 9.0 here" in str(mirror.status()["warnings"])

    assert outcome(UNIT) == "bar"
    update(own)
    wait_for(lambda: outcome(UNIT) == "ERROR 58000", "the library to be refused", PATIENCE)
    wait_for(warns, "a warning", PATIENCE)
    for value in "notes", "akeys(notes)", "avals(notes)", "in_worker()":
        assert outcome(f"SELECT {value} FROM tags") == "ERROR 58000", value
    assert outcome(handled(UNIT)) == "FATAL 58000"
    primary.sql("UPDATE tags SET id = 2")
    h.sync(PATIENCE)
    assert outcome("SELECT int_array_aggregate(id) FROM tags WHERE 'A'::citext = 'a'") == "{2}"

    update(plants)
    wait_for(lambda: outcome(UNIT) == "bar" and not warns(), "the library to serve again", PATIENCE)


@pytest.mark.cold
def test_a_package_that_the_sender_cannot_see_waits_for_no_survey_of_zones(create_lab, monkeypatch):
    """It is looked for every 5 s, and those surveys are 19 s apart."""
    lab = create_lab(receivers=1)
    h = lab.historian
    directory = Path(fact(h.primary, "SHAREDIR"), "extension")
    plants, _ = (own_copy(daemon, directory, monkeypatch) for daemon in (h.primary, h.sender))
    h.primary.restart()
    h.primary.sql("CREATE EXTENSION hstore")
    bring_up(lab)
    control = plants / "hstore.control"

    def seconds_to_cross(version):
        text = re.sub("default_version = .*", f"default_version = '{version}'", control.read_text())
        (plants / "new").write_text(text)
        (plants / "new").rename(control)
        return time_until(
            PATIENCE, lambda: f"{version} on the plant" in str(h.mirrors[0].status()["warnings"])
        )

    assert seconds_to_cross("9.0")
    assert any(seconds_to_cross(version) < 12 for version in ("9.1", "9.2", "9.3"))


@pytest.mark.cold
def test_the_past_can_be_checked_with_another_package(create_lab, monkeypatch):
    lab = create_lab(config=KEEPS_PAST, receivers=1)
    h = lab.historian
    plants = own_copy(h.primary, Path(fact(h.primary, "SHAREDIR"), "extension"), monkeypatch)
    h.primary.restart()
    h.primary.sql(f"CREATE EXTENSION hstore; {IN_WORKER}")
    update(plants)
    bring_up(lab)
    wait_until_kept(h)
    moment = h.primary.value("SELECT clock_timestamp()")
    h.primary.sql("CREATE TABLE later ()")
    wait_until_kept(h)
    with restore(h, moment) as past, closing(past.operator.connect()) as session:
        assert outcome_in(session, "SELECT in_worker()") == "bar"


@pytest.mark.cold
def test_a_new_extension_is_not_used_before_it_has_been_compared(create_lab, monkeypatch):
    lab = create_lab(receivers=1)
    h = lab.historian
    primary, mirror = h.primary, h.mirrors[0]
    directory = Path(fact(primary, "SHAREDIR"), "extension")
    plants, own = (own_copy(daemon, directory, monkeypatch) for daemon in (primary, mirror))
    update(own)
    (own / "ltree.control").write_text(re.sub("'1\\..'", "'9.0'", (own / "ltree.control").read_text()))
    (plants / "ltree.control").rename(plants / "later")
    primary.restart()
    bring_up(lab)
    assert "extension" not in str(mirror.status()["warnings"])

    def first_outcome(extension, query):
        with closing(mirror.connect()) as session:
            primary.sql(f"CREATE EXTENSION {extension}")
            arrived = f"SELECT FROM pg_extension WHERE extname = '{extension}'"
            wait_for(lambda: session.execute(arrived).fetchall(), "the extension", PATIENCE)
            return outcome_in(session, query)

    assert first_outcome("citext", "SELECT 'A'::citext = 'a'") == "t"
    assert first_outcome("hstore", "SELECT hstore('unit', 'bar')->'unit'") == "ERROR 58000"
    (plants / "later").rename(plants / "ltree.control")
    assert first_outcome("ltree", "SELECT nlevel('a.b')") == "ERROR 58000"
