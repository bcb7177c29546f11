"""The standby opens its extension through /proc. Without that, its database is still sound."""

from lab import wait_for

PATIENCE = 120


def test_a_mirror_that_cannot_reach_its_extension_keeps_its_database(start_lab, monkeypatch):
    h = start_lab().historian
    mirror = h.mirrors[0]
    mirror.stop()
    as_user = [f"--map-user={mirror.site.uid}", f"--map-group={mirror.site.uid}", "--keep-caps"]
    hide = 'mount -t tmpfs none /proc && exec "$@"'
    command = ["unshare", *as_user, "--mount", "sh", "-c", hide, "sh", *mirror.command()]
    with monkeypatch.context() as without_proc:
        without_proc.setattr(mirror, "command", lambda: command)
        mirror.start()
        # A file of the database's own that is missing so often counts as damage.
        wait_for(lambda: mirror.log().count("from LD_PRELOAD") > 4, "five starts", PATIENCE)
        assert "mount /proc" in mirror.wait_for_state("halted", timeout=PATIENCE)["reason"]
        mirror.stop()
    mirror.start()
    mirror.wait_for_state("live", timeout=PATIENCE)
    assert [path.name for path in mirror.data_dir.glob("db-*")] == ["db-1"]
