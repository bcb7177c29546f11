"""Interrupting a first copy and losing WAL, for the tests of copies and for their benchmark."""

from lab.historian import Historian
from lab.node import Json, Node
from lab.plant import PATIENCE, drop_slot, recycle_wal
from lab.waiting import wait_for

VICTIMS = ("sender", "primary", "receiver", "mirror")

_ROWS_PER_MB = 11000
_READINGS = "SELECT n::int8, n % 20000 tag, now() + n * interval '1 ms' ts, random() AS value, random() spare"


def add_history(historian: Historian, megabytes: int) -> None:
    """A table of readings and its index, of about this size together."""
    historian.primary.sql(
        f"""CREATE TABLE history AS {_READINGS} FROM generate_series(1, {megabytes * _ROWS_PER_MB}) n;
        ALTER TABLE history ADD PRIMARY KEY (n)"""
    )
    historian.primary.sql("VACUUM history")


def grow_history(historian: Historian, megabytes: float) -> None:
    last = historian.primary.value("SELECT max(n) FROM history")
    numbers = f"generate_series({last + 1}, {last + int(megabytes * _ROWS_PER_MB)}) n"
    historian.primary.sql(f"INSERT INTO history {_READINGS} FROM {numbers}")


def copy_of(status: Json) -> Json:
    copy: Json = (status.get("plant") or {}).get("base_copy") or {}
    return copy


def copy_bytes(sender: Node) -> int:
    """What base copies have put on the link since its start, with their parity but without later repair."""
    return int(sender.status()["link"]["copy_bytes"])


def wait_until_sent(historian: Historian, timeout: float = PATIENCE) -> None:
    historian.sender.wait_until(lambda s: copy_of(s).get("owed") is False, "send its base copy", timeout)


def interrupt(historian: Historian, victim: str, share: float, timeout: float = PATIENCE) -> None:
    """Kills one of VICTIMS once so much of the copy has been read, and starts it again."""

    def read(status: Json) -> float:
        copy = copy_of(status)
        return float(copy.get("bytes") or 0) / float(copy.get("estimated_bytes") or 1)

    historian.sender.wait_until(lambda s: read(s) >= share, f"read {share:.0%} of its copy", timeout)
    if victim == "primary":
        historian.primary.restart(crash=True)
    else:
        nodes = {
            "sender": historian.sender,
            "receiver": historian.receivers[0],
            "mirror": historian.mirrors[0],
        }
        nodes[victim].kill()
        nodes[victim].start()


def stop_shipping(historian: Historian) -> None:
    """Stops the sender just after a checkpoint that the mirrors have, and drops its slot."""
    historian.primary.sql("CHECKPOINT")
    historian.sync(PATIENCE)
    # Its ledger must have noted that the checkpoint has left, with all its waves.
    ledger = historian.sender.data_dir / "ledger"
    for _ in range(5):
        saved = ledger.read_bytes()
        wait_for(lambda: ledger.read_bytes() != saved, "the sender to save its ledger", PATIENCE)
    historian.sender.stop()
    drop_slot(historian.primary)


def open_gap(historian: Historian, timeout: float = PATIENCE) -> None:
    """After `stop_shipping`. Returns once the mirrors have halted, and the sender has sent what it owes."""
    recycle_wal(historian.primary)
    historian.sender.start()
    for mirror in historian.mirrors:
        mirror.wait_until(lambda status: status["cause"] == "gap", "halt at the gap", PATIENCE)
    wait_until_sent(historian, timeout)
