"""A reload that succeeds is in force. After one that fails, every node goes on as before."""

from small_labs import FOR_COMMANDS, bring_up
from steps import within
from story import commit, newest_row
from verdict import open_bug, promise

from lab import wait_for


@open_bug("a file that a failing node has read counts as unchanged, and is not tried")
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


@open_bug("a reload loads no file whose text is the same, and asks for no keys")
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


@open_bug("a mirror reads its file again when its turn comes")
def test_a_refused_file_does_not_end_a_mirror_that_waits_for_its_turn(new_lab):
    lab = new_lab(FOR_COMMANDS, mirrors=2)
    bring_up(lab)
    mirror, sibling = lab.historian.mirrors
    sibling.stop()
    mirror.configure({"postgres.shared_buffers_mb": 48})
    mirror.run("reload")
    mirror.configure({"postgres.shared_bufers_mb": 64})
    assert mirror.run("reload", check=False).returncode == 1
    sibling.start()
    if within(180, lambda: not mirror.running):
        mirror.start()  # As systemd would.
    row = commit(lab.historian)
    within(30, lambda: not mirror.running or newest_row(mirror) == row)
    promise(newest_row(mirror) == row, mirror.log_tail(6))
