"""What is set for a database is stored in that database's encoding, which need not be that of `postgres`."""

import psycopg
import pytest
from story import during
from verdict import promise


@pytest.mark.parametrize("schema", ["zähler", "café"], ids=["within", "at_the_end"])
def test_a_latin1_database_with_an_accent_in_its_search_path_is_served(start_lab, schema):
    def prepare(h):
        h.primary.sql("CREATE TABLE readings (n int)")
        h.primary.sql("CREATE DATABASE works TEMPLATE template0 ENCODING 'LATIN1' LOCALE 'C'")
        h.primary.sql("GRANT CONNECT ON DATABASE works TO pgdiode_readers")

    h = start_lab(prepare, receivers=1).historian
    mirror = h.mirrors[0]
    mirror.wait_for_state("live")
    with h.primary.connect(dbname="works") as session:
        session.execute(f"CREATE SCHEMA {schema}; ALTER DATABASE works SET search_path = public, {schema}")
    h.sync()

    states = {mirror.status()["state"] for _ in during(6)}
    try:
        with mirror.connect(dbname="works") as session:
            path = session.execute("SHOW search_path").fetchone()[0]
    except psycopg.OperationalError as error:
        path = str(error)
    promise("halted" not in states and path == f'public, "{schema}"', f"{states}: {path}")
