"""A hub's query gets back from its temporary files what it wrote there, or an error."""

import psycopg
import pytest
from files_tools import flip
from hub_tools import hub_over

from lab import Options


def test_a_flipped_bit_in_a_hubs_temporary_file_is_noticed(create_plant):
    lab = create_plant()
    primary = lab.historian.primary
    primary.sql(
        "CREATE TABLE volts AS SELECT n, 'kV=' || 100000 + n AS value FROM generate_series(1, 90000) n"
    )
    query = "SELECT n, value FROM volts ORDER BY n"
    with hub_over({"north": lab}, Options.pg_bin, allow_stale=True) as hub, hub.session() as session:
        session.execute("SET work_mem = '64kB'")
        session.execute(f"DECLARE report SCROLL CURSOR WITH HOLD FOR {query}")
        assert session.execute("FETCH ALL FROM report").fetchall() == primary.sql(query)
        (file,) = hub.data_dir.glob(f"pgdata/base/pgsql_tmp/pgsql_tmp{session.info.backend_pid}.*")
        flip(file, file.read_bytes().index(b"kV=150000") + 3, 8)
        session.execute("MOVE ABSOLUTE 0 IN report")
        with pytest.raises(psycopg.errors.IoError):
            session.execute("FETCH ALL FROM report")
