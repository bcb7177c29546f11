"""`site apply` succeeds only once every program has confirmed it, and a start runs what was applied."""

import socket

import pytest
from certificates import issue
from hub.corporate_servers import Directory
from kits.site_changes import MIRROR, RECEIVER, OneMachine
from small_labs import FOR_COMMANDS
from steps import ask, pgdiode, within
from story import commit, newest_row
from verdict import promise

from lab import ports, wait_for


@pytest.fixture
def site(new_lab, cleanup):
    return OneMachine(new_lab(FOR_COMMANDS, hubs=1), cleanup)


def test_apply_fails_if_the_hub_refuses(site):
    (site.hub.sql_dir / "views.sql").write_text("CREATE VIEW wrong AS SELECT * FROM no_such_table;")
    site.refuses(site.without_bob, "no_such_table")
    (site.hub.sql_dir / "views.sql").unlink()
    assert site.apply(site.without_bob).returncode == 0
    assert site.admits("alice") and not site.admits("bob")


@pytest.mark.parametrize("role", ["receiver", "mirror"])
def test_apply_fails_if_a_node_cannot_take_up_its_keys(site, role):
    site.h.key_file(role).chmod(0)
    site.refuses(site.without_bob, site.h.key_file(role).name)
    assert not site.admits("bob"), "one node's trouble has held up the change to another"
    site.h.key_file(role).chmod(0o600)
    pgdiode(site.lab, "keys", "rotate", site.h.key_file("receiver"))
    assert site.apply(site.without_bob).returncode == 0
    assert len(getattr(site, role).status(timeout=60)["keys"]) == 3


def test_a_program_that_cannot_start_goes_on_as_before(site):
    site.refuses({MIRROR + "past.directory": str(site.mirror.home / "vault")}, "past.keep_days")
    site.refuses({"hub.postgres.locale": "en_UK.UTF-8"}, "en_UK")
    assert site.admits("alice")
    wait_for(lambda: "the site file: " in site.hub.status().get("trouble", ""), "the hub to tell of it", 120)

    site.service.stop(120)
    site.start()
    row = commit(site.h)
    wait_for(lambda: newest_row(site.mirror) == row, "the mirror to follow", 120)
    assert site.apply({"hub.postgres.locale": "C"}).returncode == 0
    assert ask(site.hub, "SELECT min(datcollate) FROM pg_database", connect_timeout=60) == ("C", None)
    wait_for(lambda: site.hub.status().get("trouble") == "", "the trouble to end", 120)


def test_a_remote_shell_that_runs_nothing_has_not_delivered(site):
    other = {"machine.m2.address": "127.0.0.2", "machine.m2.remote_shell": ["echo", "Log in as admin."]}
    site.refuses(other, "has not reached m2")


def test_a_start_does_not_take_a_file_that_another_machine_refused(site):
    other = {"machine.m2.address": "127.0.0.2", "machine.m2.remote_shell": ["sh", "-c", "exit 6"]}
    carol_for_bob = {"hub.person": [site.hub.person("alice"), site.hub.person("carol")]}
    site.refuses(other | carol_for_bob, "No machine has taken up the file")
    site.service.stop(120)
    site.start()
    promise(not site.admits("carol"), "whether the file that was last applied is in force")
    promise(not site.admits("bob"), "whether the refused file's removal counts")


@pytest.mark.parametrize("how", ["applied", "copied"])
def test_a_file_that_came_while_the_service_was_stopped_counts_though_a_disk_is_late(site, how):
    site.service.stop(120)
    disk = site.mirror.home / "disk"
    disk.mkdir()
    site.lab.site.hand_over(disk)
    change = site.without_bob | {MIRROR + "past.keep_days": 1, MIRROR + "past.directory": str(disk / "vault")}
    site.write(change)
    assert how == "copied" or site.apply(change).returncode == 0
    disk.chmod(0o500)
    site.service.start()
    wait_for(lambda: site.admits("alice"), "the hub", 180)

    def is_told():
        return "the site file: " in site.hub.status().get("trouble", "")

    promise(within(60, is_told) if how == "copied" else not site.admits("bob"), "what the start ran and told")
    disk.chmod(0o700)
    wait_for(lambda: site.admits("alice") and not site.admits("bob") and not is_told(), "the new file", 180)


@pytest.mark.parametrize("how", ["restart", "going back"])
def test_a_person_whom_a_refusing_hub_has_shut_out_stays_out(site, how):
    views = site.hub.sql_dir / "views.sql"
    views.write_text("CREATE VIEW wrong AS SELECT * FROM no_such_table;")
    site.refuses(site.without_bob, "no_such_table")
    views.unlink()
    if how == "restart":
        site.refuses(site.without_bob | {MIRROR + "postgres.bin_dir": "/absent"}, "No machine has taken up")
        site.service.stop(120)
        site.start()
    else:
        with socket.socket(type=socket.SOCK_DGRAM) as taken:
            taken.bind(("127.0.0.1", 0))
            change = {RECEIVER + "link.listen": "%s:%d" % taken.getsockname()}
            site.refuses(site.without_bob | change, "cannot listen")
    promise(site.admits("alice") and not site.admits("bob"), "whom the hub admits")


@pytest.mark.parametrize("failing", ["receiver", "hub"])
def test_a_machine_that_goes_back_keeps_a_removal(site, failing):
    with socket.socket(type=socket.SOCK_DGRAM) as taken:
        taken.bind(("127.0.0.1", 0))
        mistakes = {
            "receiver": {RECEIVER + "link.listen": "%s:%d" % taken.getsockname()},
            "hub": {"hub.postgres.locale": "en_UK.UTF-8"},
        }
        site.refuses(site.without_bob | mistakes[failing], "gone back")
    promise(site.admits("alice") and not site.admits("bob"), "whom the hub admits")
    site.service.stop(120)
    site.write({})
    site.start()
    promise(not site.admits("bob"), "whom the hub admits after a start with the earlier file")
    assert site.apply(site.without_bob).returncode == 0


@pytest.mark.parametrize("lost", ["the directory's password", "the TLS key", "an SQL file"])
def test_a_file_that_the_hub_cannot_read_holds_up_no_removal(site, cleanup, lost):
    authority = issue(site.lab.site, "authority")
    directory = cleanup.enter_context(Directory.running_in(site.lab.site, authority, {}))
    identity = issue(site.lab.site, "hub", authority)
    views = site.hub.sql_dir / "views.sql"
    views.write_text("CREATE VIEW one AS SELECT 1;")
    site.settings |= {f"hub.ldap.{key}": value for key, value in directory.settings.items()}
    site.settings |= {"hub.tls.certificate": str(identity.certificate), "hub.tls.key": str(identity.key)}
    done = site.apply({})
    assert done.returncode == 0 and site.admits("bob"), done.stderr
    file = {"the TLS key": identity.key, "an SQL file": views}.get(lost, directory.directory / "password")
    file.chmod(0)
    site.refuses(site.without_bob, file.name)
    promise(site.admits("alice") and not site.admits("bob"), "whom the hub admits")


def test_two_programs_trade_ports(site):
    mirror, receiver = MIRROR + "status_listen", RECEIVER + "status_listen"
    traded = {mirror: site.settings[receiver], receiver: site.settings[mirror]}
    for change, role in ((traded, "mirror"), ({}, "receiver")):
        done = site.apply(change)
        promise(done.returncode == 0, done.stderr)
        assert site.receiver.status(timeout=60)["role"] == role
    row = commit(site.h)
    wait_for(lambda: newest_row(site.mirror) == row, "the mirror to follow", 120)


def test_a_mirror_whose_wider_address_is_taken_fails_the_apply(site):
    port = int(site.settings[MIRROR + "postgres.listen"].rsplit(":", 1)[1])
    wider, other = ({MIRROR + "postgres.listen": f"{host}:{port}"} for host in ("0.0.0.0", "127.0.0.2"))
    with socket.create_server(("127.0.0.2", port)):
        site.refuses(wider, "cannot listen")
        site.refuses(other, "cannot listen")
        row = commit(site.h)
        wait_for(lambda: newest_row(site.mirror) == row, "the mirror to follow", 120)
    done = site.apply(other)
    assert done.returncode == 0, done.stderr


def test_a_fleet_page_whose_port_is_taken_fails_the_apply(site, cleanup):
    port = cleanup.enter_context(ports.claim())
    site.settings |= {"fleet.machines": ["m1"], "fleet.listen": f"127.0.0.1:{port}"}
    assert site.apply({}).returncode == 0
    site.service.stop(120)
    with socket.create_server(("127.0.0.1", port)):
        site.start()
        site.refuses(site.without_bob, "fleet: it cannot start")
    assert site.apply(site.without_bob).returncode == 0
