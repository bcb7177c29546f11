"""People on a hub share a plant's role, so no extension on a mirror may collect their queries."""

from hub_tools import hub_over

from lab import Options


def test_a_hubs_sessions_have_pg_qualstats_off(create_plant):
    lab = create_plant(primary_settings={"pg_qualstats.enabled": "on"})
    lab.historian.primary.sql("CREATE VIEW collecting AS SELECT current_setting('pg_qualstats.enabled') AS s")
    with hub_over({"north": lab}, Options.pg_bin) as hub:
        assert lab.historian.mirrors[0].value("SELECT s FROM collecting") == "on"
        assert hub.value("SELECT s FROM collecting") == "off"
