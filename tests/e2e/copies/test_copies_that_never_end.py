"""Plants from which no first copy ever comes."""

from kits.copies import copied
from small_labs import FOR_COPIES
from steps import within
from verdict import promise


def test_a_plant_with_a_long_path_to_a_tablespace_is_copied(new_lab):
    lab = new_lab(FOR_COPIES)
    h = lab.historian
    place = lab.site.home / ("t" * 100)
    place.mkdir()
    lab.site.hand_over(place)
    h.primary.sql(f"CREATE TABLESPACE far LOCATION '{place}'")
    h.primary.sql("CREATE TABLE t TABLESPACE far AS SELECT generate_series(1, 1000) n")
    lab.start()
    promise(within(60, lambda: copied(h)), h.sender.log_tail(3))
    lab.wait_until_ready()
    assert h.mirrors[0].value("SELECT count(*) FROM t") == 1000
