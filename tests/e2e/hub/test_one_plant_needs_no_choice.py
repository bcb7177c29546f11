"""A hub with no settings, over one plant whose locale it has, answers as that plant's mirror does."""

import pytest
from hub_tools import HUB_SERVERS, hub_over, needs_hub, rows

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


def test_a_name_means_what_it_does_for_the_plants_role(hub, lab):
    query = "SELECT (SELECT count(*) FROM sites), (SELECT count(*) FROM places)"
    assert hub.sql(query) == lab.historian.mirrors[0].sql(query) == [(1, 3)]


def test_where_roles_find_different_tables_the_hubs_own_path_counts(hub):
    hub.reload({"mapping": [{"role": "crew", "for": ["alice"]}, {"role": "reader"}]})
    hub.wait_until(lambda status: "has its own search_path" in str(status), "warn of the search path")
    hub.reload({"mapping": [{"role": "reader"}]})
    hub.wait_until(lambda status: "search_path" not in str(status), "follow the plant again")


@pytest.mark.parametrize("person, comment", [("jan", "EUR"), ("jürgen", "EUR"), ("jan", "€")])
def test_a_name_or_a_comment_does_not_stop_ilike(hub, lab, person, comment):
    (hub.sql_dir / "a.sql").write_text(f"CREATE VIEW price AS SELECT 1 -- {comment}")
    hub.reload({"person": [hub.person("alice"), hub.person(person)]})
    with hub.session() as alice:
        assert rows(alice, "SELECT count(*) FROM public.places WHERE name ILIKE 'b%'") == [(1,)]
        pairs = "SELECT a.n, b.n, lower(a.c) FROM letters a JOIN letters b ON a.c ILIKE b.c ORDER BY 1, 2"
        assert rows(alice, pairs) == lab.historian.mirrors[0].sql(pairs)
        assert rows(alice, "SELECT upper(name) FROM public.places WHERE name = 'Zulu'") == [("ZULU",)]
