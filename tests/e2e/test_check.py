"""`pgdiode check`, before the first start, while all runs, and after an operator's mistakes."""

import re
import socket
import subprocess

from story import configured


def check(node, code):
    done = node.run("check", check=False)
    print(done.stdout, done.stderr)
    assert done.returncode == code
    for finding in re.finditer(r"^(FAILED|WARNING) .*\n(.*)", done.stdout, re.MULTILINE):
        assert "HINT: " in finding[2], finding[0]
    return done.stdout


def test_before_the_first_start(create_lab):
    h = create_lab(receivers=1).historians[0]
    sender, receiver, mirror = h.sender, h.receivers[0], h.mirrors[0]
    for node in (sender, receiver, mirror):
        node.site.hand_over(node.home)

    report = check(sender, 0)
    assert '"pgdiode" will be made at the first start' in report
    assert re.search(r"unknown +far side", report)
    assert re.search(r"ok +link +the plant writes", report)
    sender.config_file.chmod(0o644)
    assert "holds a password, and all users can read it" in check(sender, 0)
    assert "nothing has been heard of the sender" in check(receiver, 0)
    assert re.search(r"FAILED +receiver", check(mirror, 1))
    assert h.primary.value("SELECT count(*) FROM pg_replication_slots") == 0
    assert not any(node.data_dir.exists() for node in (sender, receiver, mirror))

    with configured(sender, {"spool.quota_mb": 100_000_000}):
        assert re.search(r"WARNING +space .* may grow by 105 TB", check(sender, 0))
    with configured(sender, {"link.rate_mbits": 1}):
        assert re.search(r"FAILED +config .*rate_mbits", check(sender, 1))
    with configured(sender, {"data_dir": str(h.primary.home / "data")}):
        assert "holds files that are not pgdiode's" in check(sender, 1)
    with configured(receiver, {"data_dir": "/dev/null/data"}):
        assert "not a directory in which this user can write" in check(receiver, 1)
    with socket.create_server((receiver.host, receiver.status_port + 1)):
        assert f"cannot listen on {receiver.address(1)}" in check(receiver, 1)
    h.key_file("receiver").chmod(0o644)
    assert "chmod 600" in check(receiver, 1)

    h.primary.sql("ALTER ROLE pgdiode NOREPLICATION")
    h.primary.sql("ALTER ROLE pgdiode_readers RENAME TO others")
    h.primary.configure({"max_slot_wal_keep_size": -1, "max_wal_senders": 1})
    h.primary.restart()
    report = check(sender, 1)
    for cure in ("ALTER ROLE pgdiode REPLICATION", "set max_slot_wal_keep_size", "raise max_wal_senders"):
        assert cure in report
    assert "there is no role pgdiode_readers" in report


def test_a_fibre_is_judged_by_what_all_its_plants_write(create_lab):
    lab = create_lab(historians=2, shared_link=True, link_mbit=1, receivers=1, mirrors=0)
    senders = [historian.sender for historian in lab.historians]
    for sender in senders:
        sender.site.hand_over(sender.home)
        sender.run("check")
    # The server writes by itself, so a slow client cannot make a sample empty.
    writing = """DO $$ BEGIN LOOP
        PERFORM pg_logical_emit_message(true, 'load', repeat('x', 200000)); COMMIT; PERFORM pg_sleep(0.02);
        END LOOP; END $$"""
    with lab.historians[1].primary.connect() as plant:
        plant.pgconn.send_query(writing.encode())
        other = senders[1].home / senders[1].config_file.name
        report = senders[0].run("check", f"--config={other}", check=False).stdout
        plant.cancel()
        while plant.pgconn.get_result():
            pass
    assert re.search(r"WARNING +link +2 plants write .* can leave a gap", report), report


def test_while_all_runs(start_lab):
    lab = start_lab(receivers=2, mirrors=2, diode_args=["--burst-ms=0"])
    h = lab.historians[0]
    sender, receiver, mirror = h.sender, h.receivers[0], h.mirrors[0]

    assert "the node is running" in check(sender, 0)
    assert re.search(rf"ok +peer +{h.receivers[1].address(1)} answers", check(receiver, 0))
    report = check(mirror, 0)
    assert re.search(r"ok +postgres .* as the plant does", report)
    assert re.search(r"ok +sibling", report)

    with configured(sender, {"data_dir": str(sender.home / "second"), "status_listen": None}):
        assert "give each sender a primary.slot of its own" in check(sender, 1)
    with configured(receiver, {"data_dir": str(sender.home / "data")}):
        assert "belongs to a sender" in check(receiver, 1)
    with configured(mirror, {"postgres.bin_dir": str(mirror.home)}):
        assert re.search(r"the plant runs PostgreSQL \d+, which is not in", check(mirror, 1))

    certificate, key = mirror.home / "tls.crt", mirror.home / "tls.key"
    request = "openssl req -x509 -newkey ed25519 -noenc -days 7 -subj /CN=soon".split()
    subprocess.run([*request, "-out", certificate, "-keyout", key], check=True, capture_output=True)
    with configured(mirror, {"tls.certificate": str(certificate), "tls.key": str(key)}):
        mirror.site.hand_over(key)
        assert "CN=soon ends within 30 days" in check(mirror, 0)

    h.receivers[1].stop()
    assert re.search(rf"WARNING +receiver .*{h.receivers[1].address(1)}", check(mirror, 0))
    both = sender.run("check", f"--config={receiver.home / receiver.config_file.name}")
    assert "and 1 more may grow by" in both.stdout
