"""A time zone that a mirror's machine lacks must not pass for bad input, which a query can skip."""

import shutil
from contextlib import closing

import pytest
from handlers import HANDLER, handled, outcome_in
from small_labs import bring_up
from test_rights_not_seen import postgres_from
from test_zone_files import own_copy, zone_directory

QUERIES = (
    "SELECT pg_input_is_valid('{}', 'timestamptz')",
    "SELECT JSON_VALUE(to_jsonb('{}'::text), '$' RETURNING timestamptz) IS NULL",
    handled("SELECT '{}'::timestamptz"),
)


@pytest.mark.cold
def test_rows_that_name_a_missing_zone_are_not_left_out(create_lab, monkeypatch):
    lab = create_lab(receivers=1, pg_bin=postgres_from(17))
    primary, mirror = lab.historian.primary, lab.historian.mirrors[0]
    directory = zone_directory(primary)
    plants, own = (own_copy(daemon, directory, monkeypatch) for daemon in (primary, mirror))
    shutil.rmtree(own / "US")  # Newer systems have it only in the package tzdata-legacy.
    for name in "Japan", "America/Argentina/Salta":
        (own / name).unlink()
    shutil.copy(plants / "Europe/Berlin", plants / "Europe/Newtown")
    primary.restart()
    primary.sql(HANDLER)
    bring_up(lab)

    def outcomes(server, zone):
        for query in QUERIES:
            with closing(server.connect()) as session:
                yield outcome_in(session, query.format(f"2022-07-01 12:00 {zone}"))

    for zone in "US/Eastern", "japan", "America/Argentina/Salta", "Europe/Newtown":
        assert next(outcomes(primary, zone)) == "t"
        assert list(outcomes(mirror, zone)) == ["ERROR 58000", "ERROR 58000", "FATAL 58000"], zone
    for zone in (
        "US/Nowhere",
        "nonsense",
        "Europe/Nowhere",
        "Europe/Paris",
        "America/Argentina/Jujuy",
        "ABC+3",
    ):
        assert list(outcomes(mirror, zone)) == list(outcomes(primary, zone)), zone
