"""Pages that the plant never logged are told apart, though they all have the LSN 0."""

from files_tools import DAMAGE, file_of, kill, make_visible, settle
from small_labs import FOR_READERS, bring_up
from steps import ask, brief
from verdict import promise

from lab import wait_for
from lab.plant import PATIENCE


def load_without_wal(new_lab):
    lab = new_lab(FOR_READERS, checksums=False, primary_settings={"autovacuum": "off"})
    h, mirror = lab.historian, lab.historian.mirrors[0]
    h.primary.configure({"wal_level": "minimal", "max_wal_senders": 0})
    h.primary.restart()
    for year in (2020, 2021):
        h.primary.sql(f"CREATE TABLE of_{year} AS SELECT n, {year} AS year FROM generate_series(1, 100000) n")
        h.primary.sql(f"VACUUM ANALYZE of_{year}")
    h.primary.configure({"wal_level": "replica", "max_wal_senders": 10})
    h.primary.restart()
    bring_up(lab)
    settle(h)
    return h, mirror


def test_sound_tables_that_were_loaded_without_wal_pass(new_lab):
    h, mirror = load_without_wal(new_lab)
    query = "SELECT sum(n) FROM of_2020"
    for end in (kill, lambda _: settle(h) or mirror.stop()):
        h.primary.sql("UPDATE of_2020 SET n = -n WHERE ctid = (SELECT min(ctid) FROM of_2020)")
        make_visible(h, "of_2020")
        h.sync()
        assert mirror.value(query) == h.primary.value(query)
        end(mirror)
        file_of(h, mirror, "of_2020").touch()
        mirror.start()
        assert wait_for(lambda: ask(mirror, query)[0], "an answer", PATIENCE) == h.primary.value(query)
    assert DAMAGE not in mirror.log()


def test_swapped_files_of_tables_that_were_loaded_without_wal_are_noticed(new_lab):
    h, mirror = load_without_wal(new_lab)
    mirror.stop()
    one, other = (file_of(h, mirror, f"of_{year}") for year in (2020, 2021))
    aside = one.rename(f"{one}.aside")
    other.rename(one)
    aside.rename(other)
    mirror.start()
    year = wait_for(lambda: ask(mirror, "SELECT max(year) FROM of_2020")[0], "an answer", PATIENCE)
    promise(year == 2020, f"the table of 2020 has the rows of {year}: {brief(mirror)}")
