"""A hub with no settings, over one plant whose locale it has, answers as that plant's mirror does."""

import pytest
from hub_tools import HUB_SERVERS, fails, hub_over, needs_hub, outcome, rows
from verdict import open_bug, promise

from lab import wait_for

pytestmark = needs_hub

_PLANT = """
CREATE TABLE places AS SELECT unnest(ARRAY['alpha', 'Bravo', 'Zulu']) AS name;
CREATE TABLE letters AS SELECT n, chr(n) AS c FROM generate_series(32, 255) n WHERE n <> 92;
CREATE TABLE sites AS TABLE places;
CREATE SCHEMA reader CREATE VIEW sites AS TABLE public.sites LIMIT 1;
CREATE SCHEMA alice CREATE VIEW places AS TABLE public.places LIMIT 2;
GRANT USAGE ON SCHEMA reader, alice TO reader;
GRANT SELECT ON reader.sites, alice.places TO reader"""


@pytest.fixture(scope="module")
def lab(create_plant):
    lab = create_plant(
        initdb_args=["--locale-provider=icu", "--icu-locale=de", "--encoding=LATIN1"], pg_bin=HUB_SERVERS[0]
    )
    lab.historian.primary.sql(_PLANT)
    return lab


@pytest.fixture(scope="module")
def shared_hub(lab):
    with hub_over({"north": lab}, HUB_SERVERS[0], allow_stale=True) as hub:
        yield hub


def wait_for_unchosen(hub, names):
    wait_for(lambda: hub.admin.value("SHOW pgdiode.unchosen_settings") == names, "the settings", interval=0.1)


def test_a_name_means_what_it_does_for_the_plants_role(hub, lab):
    query = "SELECT (SELECT count(*) FROM sites), (SELECT count(*) FROM places)"
    assert hub.sql(query) == lab.historian.mirrors[0].sql(query) == [(1, 3)]


def test_where_roles_find_different_tables_somebody_must_choose(hub):
    hub.reload({"mapping": [{"role": "crew", "for": ["alice"]}, {"role": "reader"}]})
    wait_for_unchosen(hub, "search_path")
    with fails("0A000", "may depend on search_path"):
        hub.sql("TABLE sites")
    hub.reload({"mapping": [{"role": "reader"}]})
    wait_for_unchosen(hub, "")


@pytest.mark.parametrize("person, comment", [("jan", "EUR"), ("jürgen", "EUR"), ("jan", "€")])
def test_a_name_or_a_comment_does_not_stop_ilike(hub, lab, person, comment):
    (hub.sql_dir / "a.sql").write_text(f"CREATE VIEW price AS SELECT 1 -- {comment}")
    hub.reload({"person": [hub.person("alice"), hub.person(person)]})
    with hub.session() as alice:
        assert rows(alice, "SELECT count(*) FROM public.places WHERE name ILIKE 'b%'") == [(1,)]
        pairs = "SELECT a.n, b.n, lower(a.c) FROM letters a JOIN letters b ON a.c ILIKE b.c ORDER BY 1, 2"
        assert rows(alice, pairs) == lab.historian.mirrors[0].sql(pairs)
        if (person, comment) != ("jan", "EUR"):
            with fails("42P22", "only lower.. and ILIKE are the same"):  # LATIN1 has no capital of µ or ÿ.
                alice.execute("SELECT upper(c) FROM letters")


@open_bug("in UTF-8, the hub refuses upper() even of text whose capitals the plant's encoding has")
def test_a_name_does_not_stop_upper(hub):
    hub.reload({"person": [hub.person("alice"), hub.person("jürgen")]})
    with hub.session() as alice:
        got = outcome(alice, "SELECT upper(name) FROM public.places WHERE name = 'Zulu'")
    promise(got == [("ZULU",)], got)
