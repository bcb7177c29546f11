"""A time zone that a mirror's machine lacks must not pass for bad input, which a query can skip."""

import shutil
from contextlib import closing
from pathlib import Path

import pytest
from files_tools import as_superuser
from handlers import HANDLER, handled, outcome_in
from kits.rights import postgres_from
from kits.zone_files import NAMES, fact, own_copy, zone_directory
from small_labs import bring_up
from steps import ask

from lab import LabError, plant, wait_for
from lab.plant import PATIENCE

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


@pytest.mark.cold
def test_nobody_reads_in_another_zone_if_the_plant_moves_to_a_missing_one(create_lab, monkeypatch):
    lab = create_lab(receivers=1)
    primary, mirror = lab.historian.primary, lab.historian.mirrors[0]
    shutil.rmtree(own_copy(mirror, zone_directory(primary), monkeypatch) / "US")
    primary.sql("CREATE USER easterner PASSWORD 'secret' IN ROLE pgdiode_readers")
    bring_up(lab)

    plant.reload(primary, timezone="US/Eastern")
    wait_for(lambda: not mirror.status()["open"], "the mirror to close", PATIENCE)
    assert ask(mirror, "SHOW timezone")[0] is None
    plant.reload(primary, timezone="Asia/Tokyo")
    wait_for(lambda: ask(mirror, "SHOW timezone")[0] == "Asia/Tokyo", "the mirror to open", PATIENCE)

    primary.sql("ALTER USER easterner SET timezone = 'US/Eastern'")
    wait_for(lambda: "easterner" in str(mirror.status()), "the status to name the role", PATIENCE)


@pytest.mark.cold
@pytest.mark.parametrize("owner", ["USER easterner", "DATABASE eastern"])
def test_a_missing_zone_of_another_role_or_database_is_not_bad_input(create_lab, monkeypatch, owner):
    lab = create_lab(receivers=1, pg_bin=postgres_from(17))
    primary, mirror = lab.historian.primary, lab.historian.mirrors[0]
    shutil.rmtree(own_copy(mirror, zone_directory(primary), monkeypatch) / "US")
    primary.sql(f"CREATE {owner}")
    primary.sql(f"ALTER {owner} SET timezone = 'US/Eastern'")
    bring_up(lab)
    with closing(mirror.connect()) as session:
        valid = outcome_in(session, QUERIES[0].format("2022-07-01 12:00 US/Eastern"))
    assert valid == "ERROR 58000"
    with pytest.raises(LabError, match="not as on the plant"):
        as_superuser(lab.historian, mirror, QUERIES[0].format("2022-07-01 12:00 US/Eastern"))


@pytest.mark.cold
def test_a_withheld_abbreviation_is_not_bad_input(create_lab, monkeypatch):
    lab = create_lab(receivers=1, pg_bin=postgres_from(17))
    primary, mirror = lab.historian.primary, lab.historian.mirrors[0]
    sets = own_copy(primary, Path(fact(primary, "SHAREDIR"), "timezonesets"), monkeypatch)
    with (sets / "Default").open("a") as file:
        file.write("WORKS Europe/Lisbon\n")
    primary.restart()
    primary.sql(HANDLER)
    bring_up(lab)
    for query, expected in zip(QUERIES, ["ERROR 58000", "ERROR 58000", "FATAL 58000"]):
        with closing(mirror.connect()) as session:
            assert outcome_in(session, query.format("2022-07-01 12:00 WORKS")) == expected
    assert mirror.sql(NAMES) == primary.sql(NAMES)
