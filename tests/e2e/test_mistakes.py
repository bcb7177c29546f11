"""An operator's mistake gets an error that names the cause and the cure, and nothing is lost."""

import re
import socket
import subprocess

import pytest
from story import assert_mirrored, commit, configured, first, wait_for_cause, wait_for_copy

from lab.build import program

VERBS = {"sender": "send", "receiver": "receive", "mirror": "mirror"}


def files(directory):
    return {path: path.stat().st_size for path in directory.rglob("*") if path.is_file()}


class Refusals:
    """Collects the starts that were not refused as they should be, so that one run shows them all."""

    def __init__(self, node):
        self.node = node
        self.faults = []

    def expect(self, settings, cause, cure=""):
        """`cause` and `cure` are patterns. With no `cure`, the cause must say what is wanted."""
        with configured(self.node, settings):
            command = ["timeout", "20", *self.node.command()]
            done = self.node.site.run(command, check=False)
        pattern = f"ERROR: .*{cause}" + (f".*\nHINT: .*{cure}" if cure else "")
        if done.returncode != 1 or not re.search(pattern, done.stderr):
            self.faults.append(
                f"{settings}: status {done.returncode}, {done.stderr[-600:]!r}; wanted {pattern!r}"
            )


def keygen(site, historian, check=True):
    made = site.run([site.program("pgdiode"), "keygen", "--historian", historian, "--out", "other"], check)
    if made.returncode == 0:
        site.run([site.program("pgdiode"), "enrol", f"other/{historian}.enrolment", "--out", "other"])
    return made


@pytest.fixture(params=list(VERBS))
def stopped(start_lab, request):
    """A node that has worked and is stopped. Afterwards it must work again from the same files."""
    h = start_lab(commit, receivers=1).historian
    node = first(h, request.param)
    wait_for_copy(h)
    node.stop()
    commit(h)
    return h, node


def assert_resumes(h, node):
    node.start()
    assert_mirrored(h)
    assert h.mirrors[0].log().count("built a database") == 1
    assert h.sender.log().count("sending base copy") == 1


def test_bad_settings_and_addresses(stopped):
    h, node = stopped
    start = Refusals(node)
    start.expect({"data_dri": "x"}, r'line \d+: "data_dri" is not a key', "data_dir")
    start.expect({"data_dir": None}, "data_dir is missing")
    start.expect({"data_dir": 7}, "data_dir must be text in double quotes, not 7")
    start.expect({"status_listen": "127.0.0.1"}, "status_listen .*not a host and a port", "write it like")
    start.expect({"status_listen": "127.0.0.1:65536"}, "status_listen .*from 1 to 65535", "write it like")
    with socket.create_server(("127.0.0.1", 0)) as tcp, socket.socket(type=socket.SOCK_DGRAM) as udp:
        udp.bind(("127.0.0.1", 0))
        busy, busy_udp = (f"127.0.0.1:{taken.getsockname()[1]}" for taken in (tcp, udp))
        start.expect({"status_listen": busy}, f"cannot listen on {busy}: .*in use", "port")
        if node.role == "sender":
            start.expect({"link.to": []}, "link.to must list at least one", "write it like")
            start.expect({"link.to": [busy, busy]}, "twice")
            start.expect({"link.rate_mbit": "fast"}, "link.rate_mbit must be a number from 1 to .*fast")
            start.expect({"link.loss_percent": -1}, "link.loss_percent must be a number from 0 to 30, not -1")
            start.expect({"primary.slot": "a'b"}, "primary.slot", "lower-case letters")
            start.expect({"primary.conninfo": "host='x"}, "malformed", "write it like")
        else:
            start.expect({"channel.listen": busy}, f"cannot listen on {busy}: .*in use", "port")
        if node.role == "receiver":
            start.expect({"link.listen": busy_udp}, f"cannot listen on {busy_udp}: .*in use", "port")
            start.expect({"link.listen": None}, "link.listen is missing", "channel.peers")
            start.expect({"spool.quota_mb": 1}, "spool.quota_mb must be a number from 16")
        if node.role == "mirror":
            start.expect({"role": "primary"}, 'role must be "live" or "audit"')
            start.expect({"channel.receivers": []}, "channel.receivers must list", "write it like")
    good = node.config_file.read_text()
    node.config_file.write_text(good + "\nname = unquoted\n")
    refusal = node.run(VERBS[node.role], check=False)
    assert refusal.returncode == 1 and re.search(r"line \d+.*\nHINT: .*TOML", refusal.stderr)
    node.config_file.write_text(good)
    assert start.faults == [], "\n".join(start.faults)
    assert_resumes(h, node)


def test_bad_keys_and_data_directories(stopped):
    h, node = stopped
    site, start, before = node.site, Refusals(node), files(node.data_dir)
    key = h.key_file(node.role).read_text()

    def key_file(text, mode=0o600):
        path = site.home / "edited.key"
        path.touch()
        path.chmod(0o600)
        path.write_text(text)
        path.chmod(mode)
        site.hand_over(path)
        return {"key_file": str(path)}

    other = h.receivers[0] if node.role == "sender" else h.sender
    secret = re.findall(r"[0-9a-f]{64}", key)[-1]
    keygen(site, "h2")
    start.expect({"key_file": "absent.key"}, "absent.key: No such file", "key_file")
    start.expect(key_file(key, 0o000), "edited.key: Permission denied", "user")
    start.expect(key_file(key, 0o644), "open to all users", "chmod 600")
    start.expect(key_file(""), "not a pgdiode key file", "keygen")
    start.expect(key_file(key.replace(secret, secret[:-1])), "64 hexadecimal digits", "keygen")
    start.expect(key_file(key.replace(secret, secret[::-1])), "checksum does not match", "keygen")
    start.expect(
        {"key_file": str(h.key_file(other.role))}, f"holds a {other.role}'s keys", f"{node.role}.key"
    )
    start.expect(
        {"key_file": str(site.home / f"other/h2.{node.role}.key")}, 'belongs to .*"h1".*"h2"', "of its own"
    )

    start.expect({"data_dir": str(other.home / "data")}, "in use by another pgdiode", "of its own")
    start.expect({"data_dir": str(h.primary.home / "data")}, "not pgdiode's", "empty directory")
    start.expect({"data_dir": str(h.key_file(node.role))}, "(?i:not a directory)", "data_dir")
    locked = site.home / "locked"
    locked.mkdir(mode=0o555)
    start.expect({"data_dir": str(locked)}, "Permission denied", "data_dir")
    start.expect({"data_dir": str(locked / "data")}, "Permission denied", "data_dir")
    assert start.faults == [], "\n".join(start.faults)
    assert files(node.data_dir) == before
    assert_resumes(h, node)


@pytest.mark.parametrize("stopped", ["receiver", "mirror"], indirect=True)
def test_new_keys_for_the_same_historian_are_noticed_and_destroy_nothing(stopped):
    h, node = stopped
    keygen(node.site, "h1")
    with configured(node, {"key_file": str(node.site.home / f"other/h1.{node.role}.key")}):
        node.start()
        node.wait_until(lambda status: "pgdiode enrol" in status["reason"], "blame the keys", timeout=20)
        node.stop()
    assert_resumes(h, node)


@pytest.mark.parametrize("stopped", ["sender"], indirect=True)
def test_a_sender_with_new_keys_is_refused_and_on_an_empty_disk_is_noticed(stopped):
    h, sender = stopped
    keygen(sender.site, "h1")
    new_keys, start = {"key_file": str(sender.site.home / "other/h1.sender.key")}, Refusals(sender)
    start.expect(new_keys, "keys of another `pgdiode keygen`", "earlier key file")
    assert start.faults == []
    assert_resumes(h, sender)

    sender.stop()
    with configured(sender, {**new_keys, "data_dir": str(sender.home / "empty")}):
        sender.start()
        h.receivers[0].wait_until(lambda status: "pgdiode enrol" in status["reason"], "blame the keys", 20)
        sender.stop()
    sender.start()
    assert_mirrored(h)
    assert h.mirrors[0].log().count("built a database") == 1


def test_a_sender_with_a_wrong_password_says_so_across_the_link(start_lab):
    h = start_lab(receivers=1).historian
    wait_for_copy(h)
    h.sender.stop()
    with configured(h.sender, {"primary.conninfo": f"{h.primary.sender_dsn} password=hunter2"}):
        h.sender.start()
        status = h.mirrors[0].wait_until(lambda status: "password" in status["reason"], "hear the cause")
        wait_for_cause(h.mirrors[0], "stale", "plant_down")
        assert "hunter2" not in str(status) + h.sender.log()
        h.sender.stop()
    assert_resumes(h, h.sender)


def test_a_mirror_names_a_taken_port_and_missing_programs(start_lab):
    h = start_lab(receivers=1).historian
    (mirror,) = h.mirrors
    mirror.stop()
    start = Refusals(mirror)
    with socket.create_server(("127.0.0.1", 0)) as taken:
        port = taken.getsockname()[1]
        start.expect({"postgres.listen": f"127.0.0.1:{port}"}, str(port), "postgres.listen")
    start.expect({"postgres.bin_dir": str(mirror.home)}, 'no program "postgres"', "postgres.bin_dir")
    assert start.faults == []
    assert_resumes(h, mirror)


def test_keygen_never_overwrites_keys_and_commands_need_a_running_node(create_lab):
    lab = create_lab(receivers=1)
    h, site = lab.historian, lab.site
    keygen(site, "h2")
    keys = {path: path.read_bytes() for path in (site.home / "other").iterdir()}
    assert len(keys) == 6 and all(path.stat().st_mode & 0o077 == 0 for path in keys)
    for refusal, words in (
        (keygen(site, "h2", check=False), "exists already"),
        (keygen(site, "../h3", check=False), "cannot be a historian's name"),
        (h.sender.run("resend", "--copy", check=False), "no node is running"),
        (h.sender.run("resend", check=False), "--copy, or --from and --to"),
        (h.sender.run("resend", "--from", "0/2", "--to", "0/1", check=False), "is not before"),
        (h.mirrors[0].run("reseed", check=False), "no node is running"),
        (h.receivers[0].run("open", check=False), "needs a mirror's"),
    ):
        assert refusal.returncode == 1 and words in refusal.stderr, refusal.stderr
    assert {path: path.read_bytes() for path in (site.home / "other").iterdir()} == keys


@pytest.mark.parametrize(
    "arguments, said", [([], "Make a historian's first key"), (["sned"], "not expected: sned")]
)
def test_a_missing_or_misspelt_command(arguments, said):
    done = subprocess.run([program("pgdiode"), *arguments], capture_output=True, text=True)
    assert (done.returncode, done.stdout) == (2, "")
    assert said in done.stderr
