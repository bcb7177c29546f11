"""A running process takes up new, changed and removed files, and its other historians do not notice."""

import psutil
from small_labs import FOR_COMMANDS, bring_up
from story import commit, wait_for_row
from verdict import promise

from lab import wait_for


def test_historians_join_and_leave_a_running_sender(new_lab):
    lab = new_lab(FOR_COMMANDS, historians=2, shared_link=True)
    first, second = lab.historians
    directory = lab.site.home / "senders"
    directory.mkdir()
    pgdiode = lab.site.program("pgdiode")

    def place(historian, **link):
        historian.sender.configure({"link": link})
        (directory / f"{historian.name}.toml").write_text(historian.sender.config_file.read_text())

    def reload():
        return lab.site.run([pgdiode, "reload", "--config", directory], check=False)

    def flows(historian):
        """Returns the sender's run, which is new after any restart of its node."""
        wait_for_row(historian.mirrors[0], commit(historian))
        return historian.sender.status(timeout=60)["plant"]["run"]

    place(first)
    first.sender.command = lambda: [pgdiode, "send", "--config", directory]
    lab.start()
    run = flows(first)

    for mistake, said in ((0, "h2.toml, line "), (100, "differ in link.rate_mbit")):
        place(second, rate_mbit=mistake)
        refused = reload()
        assert refused.returncode == 1 and said in refused.stderr
    assert not second.sender.data_dir.exists()

    place(second, rate_mbit=lab.options.link_mbit)
    assert reload().returncode == 0
    flows(second)
    (directory / "h2.toml").unlink()
    assert reload().returncode == 0
    wait_for(
        lambda: not second.primary.value("SELECT count(*) FROM pg_stat_replication"), "its sender to stop"
    )
    assert flows(first) == run

    # The one that has left no longer has a say in the link.
    wait_for(lambda: not second.sender.status(timeout=60), "its status to go")
    place(first, rate_mbit=100)
    assert reload().returncode == 0
    first.sender.wait_until(lambda status: status["plant"]["run"] != run, "restart")
    flows(first)
    assert len(first.sender.pids) == 1


def test_a_receiver_lets_go_of_an_address_that_it_has_left(new_lab):
    """Or else it could never move between one address and all of them, on the same port."""
    lab = new_lab(FOR_COMMANDS)
    receiver = lab.historian.receivers[0]
    receiver.start()
    first = receiver.config()["link.listen"]

    def sockets():
        return [
            "%s:%d" % each.laddr for pid in receiver.pids for each in psutil.Process(pid).connections("udp")
        ]

    receiver.wait_until(lambda status: status.get("link"), "start")
    assert sockets() == [first]
    second = "127.0.0.99:" + first.split(":")[1]
    receiver.configure({"link.listen": second})
    receiver.run("reload")
    wait_for(lambda: second in sockets(), "it to listen at the new address")
    assert sockets() == [second]


def test_a_mirror_exits_to_take_up_a_change_but_not_a_mistake(new_lab):
    lab = new_lab(FOR_COMMANDS)
    (mirror,) = lab.historian.mirrors
    bring_up(lab)
    with mirror.connect() as session:
        mirror.run("reload")
        mirror.configure({"postgres.max_connections": 0})
        assert "postgres.max_connections must be" in mirror.run("reload", check=False).stderr
        wait_for_row(mirror, commit(lab.historian))
        session.execute("SELECT 1")
    mirror.configure({"postgres.max_connections": 40})
    mirror.run("reload")
    wait_for(lambda: not mirror.running, "the mirror to exit")


def test_a_reload_fails_while_a_file_is_wrong(new_lab):
    lab = new_lab(FOR_COMMANDS, historians=2, shared_link=True)
    bring_up(lab)
    sender, other = (h.sender for h in lab.historians)
    other.configure({"spool.qouta_mb": 100})
    sender.stop()
    sender.start()
    wait_for(lambda: "Trying again" in sender.log(), "the second historian to fail", 120)
    sender.wait_for_state("live")
    done = sender.run("reload", check=False)
    promise(done.returncode == 1, done.stdout + done.stderr)


def test_a_reload_fails_if_the_keys_cannot_be_read(new_lab):
    lab = new_lab(FOR_COMMANDS)
    bring_up(lab)
    codes = {}
    for role in ("sender", "receiver", "mirror"):
        (node,) = getattr(lab.historian, role + "s")
        node.run("reload")
        lab.historian.key_file(role).chmod(0)
        codes[role] = node.run("reload", check=False).returncode
        lab.historian.key_file(role).chmod(0o600)
    promise(set(codes.values()) == {1}, f"exit codes: {codes}")
