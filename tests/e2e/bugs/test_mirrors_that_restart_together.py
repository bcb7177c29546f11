"""A restart of the plant with a new preloaded library leaves readers no live mirror."""

from kits.clients import one_is_open
from small_labs import FOR_READERS, bring_up
from steps import ask
from verdict import open_bug, promise

from lab import wait_for
from lab.plant import PATIENCE


@open_bug("such a restart takes no turn", race=True)
def test_a_new_preloaded_library_restarts_one_mirror_at_a_time(new_lab):
    lab = new_lab(FOR_READERS, mirrors=2)
    h = lab.historian
    h.primary.sql("CREATE EXTENSION pg_stat_statements")
    bring_up(lab)
    h.primary.configure({"shared_preload_libraries": "pg_stat_statements"})
    h.primary.restart()

    def all_have_it():
        promise(one_is_open(h.mirrors), "whether a mirror answers")
        return all(ask(mirror, "SELECT count(*) >= 0 FROM pg_stat_statements")[0] for mirror in h.mirrors)

    wait_for(all_have_it, "every mirror to load the library", PATIENCE)
