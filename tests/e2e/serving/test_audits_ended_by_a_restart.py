"""An audit outlasts what the plant's administrators do, but for the few causes that docs/readers.md names."""

import time

from small_labs import FOR_PLANT, bring_up
from steps import add_standby, ask, ended, follows
from verdict import promise

from lab import plant, wait_for


def begin_audit(cleanup, mirror):
    audit = cleanup.enter_context(mirror.connect())
    cleanup.callback(audit.close)
    audit.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM marks")
    return audit


def promise_that_it_goes_on(h, audit):
    assert follows(h), "the mirror did not follow the plant"
    time.sleep(2)
    why = ended(audit)
    promise(why is None, f"the audit was ended: {why}")


def test_an_audit_outlasts_a_failover_to_a_server_with_its_own_cluster_name(new_lab, cleanup):
    """A standby has one, since synchronous_standby_names knows it by that."""
    lab = new_lab(FOR_PLANT, mirrors=0, audit_mirrors=1, primary_settings={"wal_keep_size": "256MB"})
    h = lab.historian
    standby = add_standby(lab)
    standby.configure({"cluster_name": "second"})
    standby.restart()
    bring_up(lab)
    audit = begin_audit(cleanup, h.mirrors[0])
    plant.fail_over(h, standby, crash=True)
    promise_that_it_goes_on(h, audit)
    wait_for(lambda: ask(h.mirrors[0], "SHOW cluster_name")[0] == "second", "the new name", 60)
    assert ended(audit) is None


def test_an_audit_outlasts_a_restart_of_the_plant_without_a_custom_setting(new_lab, cleanup):
    lab = new_lab(FOR_PLANT, mirrors=0, audit_mirrors=1, primary_settings={"app.unused": "1"})
    h = lab.historian
    bring_up(lab)
    audit = begin_audit(cleanup, h.mirrors[0])
    file = h.primary.data_dir / "postgresql.conf"
    file.write_text(file.read_text().replace("app.unused = '1'", ""))
    h.primary.restart()
    promise_that_it_goes_on(h, audit)
    unset = "SELECT current_setting('app.unused', true) IS NULL"
    wait_for(lambda: ask(h.mirrors[0], unset)[0], "the setting to be null, as on the plant", 60)
    assert ended(audit) is None
    audit.close()
    wait_for(lambda: "unrecognized" in str(ask(h.mirrors[0], "SHOW app.unused")[1]), "the restart", 60)
