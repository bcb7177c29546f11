"""A hub starts while the only historian that has some table is down."""

from hub_tools import HUB_SERVERS, fails, hub_over, needs_hub
from steps import ask, within
from verdict import promise

from lab import wait_for
from lab.build import CHECKOUT

pytestmark = needs_hub


def test_a_hub_that_starts_while_a_historian_is_down_has_its_tables(create_plant):
    labs = {"north": create_plant(), "south": create_plant()}
    for name, lab in labs.items():
        lab.historian.primary.sql(f"CREATE TABLE {name}_only (n int)")
    with hub_over(labs, HUB_SERVERS[-1], allow_stale=True) as hub:
        assert hub.value("SELECT to_regclass('north_only')")
        hub.stop()
        labs["north"].historian.mirrors[0].stop()
        hub.start()
        wait_for(lambda: ask(hub, "SELECT to_regclass('south_only')")[0], "the other's table", 120, 0.2)
        promise(within(10, lambda: hub.value("SELECT to_regclass('north_only')")), "whether it has the table")
        with fails("HV00N", 'historian "north"'):
            hub.sql("TABLE north_only")
        labs["north"].historian.primary.sql("ALTER TABLE north_only RENAME TO renamed")
        labs["north"].start()
        wait_for(lambda: hub.value("SELECT to_regclass('renamed')"), "the hub to follow", 120, 0.2)
        assert hub.value("SELECT to_regclass('north_only')") is None


def test_a_hub_reads_the_list_of_tables_that_an_earlier_one_kept(create_plant):
    lab = create_plant()
    with hub_over({"north": lab}, HUB_SERVERS[0]) as hub:
        hub.stop()
        lab.stop()
        kept = CHECKOUT / "tests/formats/v6/samples/since-v6/known-tables.json"
        (hub.data_dir / kept.name).write_bytes(kept.read_bytes())
        hub.start()
        hub.wait_until(lambda status: status["cause"] == "no_historian", "run without a historian", 120)
        assert hub.sql("SELECT note, tag, level, n FROM notes LIMIT 0") == []
        assert not (hub.data_dir / kept.name).exists()
        hub.stop()
        hub.start()
        hub.wait_until(lambda status: status["cause"] == "no_historian", "run without a historian", 120)
        assert hub.sql("SELECT note, tag, level, n FROM notes LIMIT 0") == []

        hub.stop()
        kept = CHECKOUT / "tests/formats/v7/samples/since-v7/last-survey.json"
        (hub.data_dir / kept.name).write_bytes(kept.read_bytes())
        hub.start()
        hub.wait_until(lambda status: status["cause"] == "no_historian", "run without a historian", 120)
        # Only the primary key that it kept lets `note` stand there.
        assert hub.sql("SELECT n + 1, length(note) FROM ledger GROUP BY historian, n LIMIT 0") == []
