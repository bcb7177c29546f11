"""A person without `direct` reaches no unchecked function, but reads whatever views and policies use one."""

import pytest
from hub_tools import BY_AGE, HUB_SERVERS, fails, hub_over, needs_hub, rows

from lab.hub import major_of

pytestmark = needs_hub

_PLANT = """
CREATE TABLE loads (site text, mw int); INSERT INTO loads VALUES ('own', 1), ('other', 9), ('other', 9);
ANALYZE loads;
CREATE FUNCTION noted() RETURNS text VOLATILE LANGUAGE sql AS $$ SELECT current_setting('app.site') $$;
CREATE FUNCTION own_site() RETURNS text STABLE LANGUAGE plpgsql AS $$ BEGIN RETURN noted(); END $$;
CREATE FUNCTION is_own(s text) RETURNS bool STABLE RETURN s = own_site();
ALTER TABLE loads ENABLE ROW LEVEL SECURITY; CREATE POLICY of_site ON loads USING (is_own(site));
ALTER ROLE reader SET app.site = 'own';
CREATE FUNCTION doubled(n int) RETURNS int STABLE LANGUAGE plpgsql AS $$ BEGIN RETURN 2 * n; END $$;
CREATE VIEW timed AS SELECT doubled(mw) AS mw
  FROM loads WHERE mw = 1 AND clock_timestamp() > '2001-01-01';
CREATE FUNCTION plus_one(n int) RETURNS int IMMUTABLE RETURN n + 1;
CREATE FUNCTION highest() RETURNS int STABLE RETURN (SELECT max(mw) FROM timed);

CREATE FUNCTION choose(s text) RETURNS text STABLE LANGUAGE plpgsql
  AS $$ BEGIN RETURN set_config('app.site', s, true); END $$;
CREATE VIEW unread AS SELECT choose('own');
CREATE FUNCTION by_name(s text) RETURNS int STABLE RETURN (SELECT max(mw) FROM loads WHERE choose(s) <> '');
CREATE DOMAIN site_name AS text CHECK (choose(VALUE) <> '');
CREATE FUNCTION by_domain(s site_name) RETURNS int STABLE RETURN (SELECT max(mw) FROM loads WHERE site = s);
CREATE FUNCTION step(state text, s text) RETURNS text STABLE LANGUAGE plpgsql
  AS $$ BEGIN RETURN choose(s); END $$;
CREATE AGGREGATE last_site(text) (SFUNC = step, STYPE = text);
CREATE FUNCTION by_aggregate(s text) RETURNS int STABLE
  RETURN (SELECT max(mw) FROM loads WHERE (SELECT last_site(x) FROM unnest(ARRAY[s]) x) <> '');
CREATE FUNCTION by_default(s text DEFAULT choose('other')) RETURNS int STABLE
  RETURN (SELECT max(mw) FROM loads WHERE site = s);
CREATE FUNCTION by_text(q text) RETURNS text STABLE RETURN query_to_xml(q, true, true, '');
CREATE FUNCTION at_a_row(n int) RETURNS int STABLE RETURN (SELECT by_name('other') + n FROM loads LIMIT 1)"""


@pytest.fixture(scope="module", params=sorted({BY_AGE[0], BY_AGE[-1]}), ids=major_of)
def alice(request, create_plant):
    lab = create_plant(pg_bin=request.param)
    lab.historian.primary.sql(_PLANT)
    with hub_over({"north": lab}, HUB_SERVERS[-1], allow_stale=True) as hub:
        hub.reload({"mapping": [{"role": "reader"}]})
        with hub.session() as session:
            yield session


@pytest.mark.parametrize(
    "query",
    [
        "SELECT by_name('other') FROM pgdiode.plants",
        "SELECT by_domain('other') FROM pgdiode.plants",
        "SELECT by_aggregate('other') FROM pgdiode.plants",
        "SELECT by_default() FROM pgdiode.plants",
        "SELECT by_text('SELECT 1') FROM pgdiode.plants",
        "SELECT at_a_row(mw) FROM loads LIMIT 1",
        "SELECT doubled(mw) FROM timed",
    ],
)
def test_an_unchecked_function_is_refused_however_it_is_reached(alice, query):
    with fails("HV000", "direct = true"):
        alice.execute(query)


def test_views_and_policies_call_what_they_like(alice):
    assert rows(alice, "SELECT plus_one(mw) FROM loads") == [(2,)]
    assert rows(alice, "SELECT plus_one(mw) FROM timed LIMIT 1") == [(3,)]
    assert rows(alice, "SELECT highest() FROM pgdiode.plants") == [(2,)]


@pytest.mark.parametrize(
    "command",
    [
        "ALTER DEFAULT PRIVILEGES GRANT ALL ON TABLES TO PUBLIC",
        "CREATE USER MAPPING IF NOT EXISTS FOR CURRENT_USER SERVER north",
        "DROP OWNED BY CURRENT_USER",
    ],
)
def test_a_person_runs_only_listed_commands(alice, command):
    with fails("42501", "a hub does not allow"):
        alice.execute(command)
