"""A hub makes its database anew at each start, so it must not take settings that it would forget."""

import psycopg
from hub_tools import hub_over
from verdict import promise

from lab import Options

DAY = "SELECT count(*) FROM hours WHERE at < '2026-01-02'"


def test_a_persons_own_time_zone_is_refused_or_kept(create_plant):
    lab = create_plant()
    lab.historian.primary.sql(
        """CREATE TABLE hours AS
          SELECT generate_series(timestamptz '2026-01-01 UTC', '2026-01-03 UTC', '1 hour') AS at"""
    )
    with hub_over({"north": lab}, Options.pg_bin, allow_stale=True) as hub:
        try:
            hub.sql("ALTER ROLE CURRENT_USER SET timezone = 'Asia/Tokyo'")
        except psycopg.errors.InsufficientPrivilege:
            return
        assert hub.value(DAY) == 15
        hub.stop()
        hub.start()
        hub.wait_for_historians()
        counted = hub.value(DAY)
    promise(counted == 15, f"{counted} rows for 15")
