"""An old copy of the site file, on the machine where changes are made, must not undo a change unseen."""

from guided_site import SITE_FILE
from small_site import APPLY
from verdict import promise


def test_an_old_copy_does_not_undo_a_mapping_unseen(site):
    site.start(site.hub())
    site.a.run(f"{site.enrol('north')}; cp {SITE_FILE} /root/old")
    site.edit('role = "engineering"', 'role = "visitors"')
    site.a.run(f"{APPLY}; cp /root/old {SITE_FILE}")
    site.edit("quota_mb = 256", "quota_mb = 300")
    done = site.a.attempt(APPLY)
    in_force = site.a.read("/var/lib/pgdiode/site/hub/hub.toml")
    promise("visitors" in in_force and "undo the changes up to serial 3" in done.stdout, done.stdout)
    site.a.run(f"{APPLY} --force")
    assert "engineering" in site.a.read("/var/lib/pgdiode/site/hub/hub.toml")
