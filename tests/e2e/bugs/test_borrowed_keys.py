"""A key is good for its own job alone, and a revoked one for nothing new."""

import hashlib
import secrets
import tomllib

from kits.keys import Keeper
from small_labs import FOR_COMMANDS, bring_up
from steps import brief, lsn_number, within
from story import commit, wait_for_row
from verdict import open_bug, promise

from lab import plant, toml
from lab.tap import Tap


@open_bug("all corporate nodes prove themselves by one key")
def test_a_mirrors_key_file_does_not_make_a_receiver(new_lab):
    lab = new_lab(FOR_COMMANDS)
    h = lab.historian
    (mirror,), (receiver,) = h.mirrors, h.receivers
    bring_up(lab)
    known = tomllib.loads(h.key_file("mirror").read_text())
    keys = {
        "plant.1.public_key": known["plant"]["1"]["public_key"],
        "plant.1.link_key": secrets.token_hex(32),  # A mirror's file has none.
        "channel.1.id": known["channel"]["1"]["id"],
        "channel.1.channel_key": known["channel"]["1"]["channel_key"],
    }
    checksum = hashlib.sha256(("h1" + "".join(keys.values())).encode()).hexdigest()[:8]
    file = lab.site.home / "made-up.key"
    heading = {"format": known["format"], "historian": "h1", "role": "receiver", "checksum": checksum}
    file.write_text(toml.dumps(heading | keys))
    file.chmod(0o600)
    lab.site.hand_over(file)

    address = receiver.config()["channel.listen"]
    receiver.stop()
    mirror.wait_until(lambda status: address in status["trouble"], "miss its receiver")
    receiver.wipe()
    receiver.configure({"key_file": str(file)})
    receiver.start()
    receiver.wait_for_state()
    promise(not within(60, lambda: address not in mirror.status()["trouble"]), str(brief(mirror)))


@open_bug("nothing but the key tells its old frames from made-up ones")
def test_wal_that_a_copy_of_the_plant_signed_is_refused_once_its_key_is_revoked(new_lab):
    lab = new_lab(FOR_COMMANDS, initdb_args=["--wal-segsize=1"])
    h = lab.historian
    keeper = Keeper(h)
    (old,) = keeper.ids("plant")
    bring_up(lab)
    file = lab.site.home / "made-up.pgdiode"
    with Tap(f"{h.sender.host}:0", []) as nowhere:
        clone = plant.Clone(lab)
        clone.sender.configure({"link.to": [nowhere.listen]})
        with clone:
            clone.sender.wait_until(lambda status: status["plant"]["streaming"], "stream")
            start = clone.primary.lsn()
            clone.primary.sql("CREATE TABLE made_up ()")
            end = clone.primary.lsn()
            clone.sender.wait_until(
                lambda status: lsn_number(status["plant"]["shipped_lsn"]) >= lsn_number(end), "ship it"
            )
            clone.sender.stop()
            clone.sender.run("export", "--from", start, "--to", end, "--out", file)
    while lsn_number(h.primary.lsn()) < lsn_number(end) + (2 << 20):
        commit(h)
        h.primary.sql("SELECT pg_switch_wal()")
    new = keeper.rotate()
    keeper.enrol()
    keeper.activate(new)
    wait_for_row(h.mirrors[0], commit(h))
    keeper.revoke(old)
    done = h.receivers[0].run("import", file, check=False)
    promise(done.returncode != 0, done.stdout + done.stderr)
