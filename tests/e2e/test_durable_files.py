"""Each file of a node is harmed in turn. Nothing is gained, and the node recovers or says why not."""

import contextlib
import os
from fnmatch import fnmatch

import pytest
from kits.keys import Keeper
from steps import ask
from story import commit, wait_for_copy

from lab import wait_for
from lab.hub import Hub
from lab.plant import PATIENCE

# A new file needs a line here, and one in docs/internals/spool-format.md that says what its loss costs.
# If it forbids something, keep it with SaveBan(), and have `assert_nothing_gained` try what it forbids.
OF_ALL = ["owner", "logbook"]
KEYS = ["keys", "keys.twin"]
SEGMENTS = "spool/*.seg"
FILES = {
    "sender": [
        *OF_ALL,
        *KEYS,
        SEGMENTS,
        *"ledger digests sent-files slot-marks setting-names time-zones listed-hosts".split(),
        *"waves* overflow*".split(),
    ],
    "receiver": [*OF_ALL, *KEYS, SEGMENTS, *"state findings roll importing scratch/* blends/*".split()],
    "mirror": [
        *OF_ALL,
        *KEYS,
        *"log-backlog notes roll proof proof.twin tls.key tls.crt waiting-wal/*".split(),
        *(
            f"db-*/{name}"
            for name in [SEGMENTS, *"keeper keeper.twin revocations pgdata.kept branch".split()]
        ),
        *(
            f"db-*/pgdata/pgdiode.{name}"
            for name in "withheld withheld.twin stamps stand-in undo waypoint images* running".split()
        ),
        *(f"db-*/pgdata/pgdiode.{name}" for name in ("given", "seals", "pagemap", "origin", "history")),
    ],
    "hub": [*OF_ALL, "log-backlog", "tls.key", "tls.crt", "last-survey", "last-survey.twin"],
}
SCHEMA = "CREATE TABLE daily AS SELECT n, 1 AS lost FROM generate_series(1, 1000) n"


def zero(path):
    path.write_bytes(bytes(path.stat().st_size))


def cut(path):
    os.truncate(path, len(path.read_bytes().rstrip(b"\0")) // 2)


def flip(path):
    """A bit in the middle of what is not padding."""
    content = bytearray(path.read_bytes())
    if content:
        content[len(content.rstrip(b"\0")) // 2] ^= 1
        path.write_bytes(content)


def forbid(path):
    path.chmod(0)


def own_files(node):
    """By their names within its directory. PostgreSQL's own have the tests in `pages`."""
    files = {
        str(path.relative_to(node.data_dir)): path for path in node.data_dir.rglob("*") if path.is_file()
    }
    return {name: path for name, path in files.items() if "pgdata/" not in name or "pgdata/pgdiode." in name}


def revoke_a_key(h):
    """Returns each role's key file from before."""
    keeper = Keeper(h)
    before = {role: h.key_file(role).read_bytes() for role in ("sender", "receiver", "mirror")}
    (old,), new = keeper.ids("plant"), keeper.rotate()
    keeper.enrol()
    keeper.wait_for(new, "accepted")
    keeper.activate(new)
    keeper.revoke(old)
    return before


def assert_refuses(node, key_file, older):
    latest = key_file.read_bytes()
    key_file.write_bytes(older)
    node.start()
    wait_for(lambda: not node.running, f"{node.name} to refuse an old key file", PATIENCE)
    key_file.write_bytes(latest)


def assert_nothing_gained(reader):
    assert ask(reader, "SELECT count(*) FROM daily")[0] in (1000, None)
    assert ask(reader, "SELECT count(lost) FROM daily")[0] is None


def comes_back(node, h, reader, harmed=None):
    """False if it exits instead, or its status blames the file `harmed`."""
    marked = h.primary.value("UPDATE daily SET n = -txid_current() WHERE n <= 1 RETURNING n")
    node.start()

    def outcome():
        assert_nothing_gained(reader)
        status = node.status()
        if status.get("state") == "live":
            return ask(reader, "SELECT min(n) FROM daily")[0] == marked and "back"
        return (not node.running or (harmed and f"/{harmed.name}:" in str(status))) and "refused"

    return wait_for(outcome, f"{node.name} to recover or to say why not", PATIENCE) == "back"


@pytest.mark.parametrize("harm", [zero, cut, flip, forbid])
@pytest.mark.parametrize("role", FILES)
def test_each_file_of_a_node(start_lab, cleanup, role, harm):
    lab = start_lab(
        lambda h: h.primary.sql(SCHEMA),
        receivers=1,
        buffers_mb=16,
        config={"mirror": {"hub.roles": ["reader"]}},
    )
    h = lab.historian
    wait_for_copy(h)
    if role == "hub":
        node = reader = cleanup.enter_context(Hub.over(lab.site, {"north": h}, lab.options.pg_bin))
    else:
        node, reader = {"sender": h.sender, "receiver": h.receivers[0], "mirror": h.mirrors[0]}[
            role
        ], h.mirrors[0]
        older_keys = revoke_a_key(h)[role]
    h.primary.sql("ALTER TABLE daily DROP lost")
    commit(h)
    h.sync(PATIENCE)
    if role == "hub":
        node.reload()
    node.stop()
    assert [name for name in own_files(node) if not any(fnmatch(name, kind) for kind in FILES[role])] == []

    for kind in FILES[role]:
        paths = [path for name, path in sorted(own_files(node).items()) if fnmatch(name, kind)]
        if not paths:
            continue
        path, logged = paths[-1], len(node.log())
        print("harming", path)
        mode, content = path.stat().st_mode, path.read_bytes()
        harm(path)
        if kind in KEYS:
            assert_refuses(node, h.key_file(role), older_keys)
        if not comes_back(node, h, reader, path):
            node.stop()
            assert path.name in node.log()[logged:], f"it does not name {path}"
            path.chmod(mode)
            path.write_bytes(content)
            assert comes_back(node, h, reader)
        node.stop()
        with contextlib.suppress(FileNotFoundError):
            path.chmod(mode)


def test_a_node_that_has_lost_its_record_of_keys_takes_no_other_key_file(start_lab):
    h = start_lab(receivers=1, mirrors=0).historian
    (receiver,) = h.receivers
    older = revoke_a_key(h)["receiver"]
    receiver.stop()
    for name in KEYS:
        zero(receiver.data_dir / name)
    assert_refuses(receiver, h.key_file("receiver"), older)
    assert "it is not known which keys have been revoked" in receiver.log()
    for name in KEYS:
        (receiver.data_dir / name).unlink()
    receiver.start()
    receiver.wait_for_state("live", timeout=PATIENCE)
