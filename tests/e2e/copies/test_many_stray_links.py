"""A database's directory on the plant has many links that belong to no relation."""

import pytest
from small_labs import FOR_READERS
from steps import brief, serving
from verdict import promise

from lab import wait_for


@pytest.mark.parametrize("links", [1000, 1])
def test_stray_links_do_not_break_the_base_copy(new_lab, links):
    lab = new_lab(FOR_READERS)
    h = lab.historian
    h.primary.sql("CREATE DATABASE trial")
    oid = h.primary.value("SELECT oid FROM pg_database WHERE datname = 'trial'")
    for number in range(links):
        (h.primary.data_dir / f"base/{oid}/{900000 + number}").symlink_to("PG_VERSION")
    lab.start()

    def broken():
        return "connection to client lost" in h.primary.log()

    wait_for(lambda: broken() or serving(h.mirrors[0]), "the copy to end", 180)
    promise(links == 1 or not broken(), f"the mirror is {brief(h.mirrors[0])}")
    wait_for(lambda: serving(h.mirrors[0]), "the mirror to be live", 180)
