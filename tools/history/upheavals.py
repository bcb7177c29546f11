"""Faults that take several nodes, several steps or an operator. Each is the heart of a storm of its own."""

import contextlib
import functools
import shutil
import subprocess
import time
from collections.abc import Callable, Iterator
from typing import Literal, NamedTuple

import psutil
import psycopg

from history import damage, faults, tables
from history.excuses import RECOVERY_SECONDS
from history.scene import Scene
from lab import LabError, Mirror, plant, wait_for
from lab.daemon import end
from lab.disk import Snapshot
from lab.plant import PATIENCE

_PAST_THE_ALLOWANCE = RECOVERY_SECONDS + 7  # A fault this long cannot hide a node that waits for its end.

_AFTER_A_CLONE = 3  # Seconds. That it has stopped must not end the alarm.


@contextlib.contextmanager
def _cut(scene: Scene) -> Iterator[None]:
    with faults.cut(scene.historian.proxies), scene.fault("cut", scene.historian.proxy):
        yield


def _reseed(scene: Scene, mirror: Mirror, branch: int) -> None:
    def moved() -> bool:
        with contextlib.suppress(psycopg.OperationalError):
            shown = mirror.value(tables.WHERE_AT.format(scene.schema))
            return bool(shown == branch and mirror.status().get("state") == "live")
        return False

    with scene.noting(mirror.name), scene.fault("reseed", mirror):
        mirror.run("reseed")
        wait_for(moved, "the reseed to end", PATIENCE, interval=0.2)


def _cure_halt(scene: Scene, branch: int, sender_knows: bool) -> None:
    """As docs/failures.md says. The fibre blinks while only one mirror has been cured."""
    h = scene.historian
    deadline = time.monotonic() + PATIENCE
    for mirror in h.mirrors:
        with scene.noting(mirror.name):
            left = max(0, round(deadline - time.monotonic()))
            wait_for(lambda: mirror.status().get("state") == "halted", "it to halt", left, 0.2)
    if not sender_knows:
        h.sender.run("resend", "--copy")
    first, *others = h.mirrors
    _reseed(scene, first, branch)
    time.sleep(4)
    with _cut(scene):
        time.sleep(4)
    for mirror in others:
        _reseed(scene, mirror, branch)


def _fork(scene: Scene, with_sender: bool, imports: bool) -> None:
    """With `imports`, both sides begin with one differing commit, and go on the same byte for byte."""
    h = scene.historian
    restored = [h.primary, *h.senders] if with_sender else [h.primary]
    stopped = [h.primary, *h.senders] if with_sender or imports else [h.primary]
    if not imports:
        with scene.fault("snapshot", *restored):
            snapshot = Snapshot(*restored)
        time.sleep(scene.draw.uniform(1, 8))
        h.sync(PATIENCE)

    with scene.fault("stranded", *h.mirrors) as cause:
        cause.append("fork")
        with scene.fault("fork", *stopped) as details:
            if imports:
                h.primary.stop()
                snapshot = Snapshot(*restored)
                with plant.alone(scene.lab, h.primary) as server:
                    scene.branch(server)
                    old_wal = plant.import_rows(server)
                plant.ship_part_of_import(h, old_wal[0])
            for node in reversed(stopped):
                node.kill()
            snapshot.restore()
            with plant.alone(scene.lab, h.primary) as server:
                branch = scene.branch(server)
                if imports:
                    details.append(f"imports at {old_wal} and {plant.import_rows(server)}")
            plant.start(h.primary)
            for sender in stopped[1:]:
                sender.start()
        with scene.storm():
            pass
        _cure_halt(scene, branch, sender_knows=not with_sender)


def _lost_wal(scene: Scene) -> None:
    """The primary recycles WAL that the sender never read."""
    h = scene.historian
    with scene.fault("stranded", *h.mirrors) as cause:
        cause.append("gap")
        with scene.fault("lost_slot", *h.senders):
            for sender in h.senders:
                sender.stop(PATIENCE)
            plant.drop_slot(h.primary)
            plant.recycle_wal(h.primary)
            for sender in h.senders:
                sender.start()
        with scene.storm():
            pass
        _cure_halt(scene, h.primary.value(tables.WHERE_AT.format(scene.schema)), sender_knows=True)


def _name_plant(scene: Scene) -> bool:
    h = scene.historian
    sender = h.wait_for_spare()[0] if h.senders[1:] else h.sender
    run = (sender.status().get("plant") or {}).get("run") or ""
    return bool(run) and h.receivers[0].run("name-plant", run, check=False).returncode == 0


def _clone(scene: Scene) -> None:
    """A mirror loses its disk while both plants send. Then the operator names the real one."""
    h = scene.historian
    with scene.fault("snapshot", h.primary, h.sender):
        clone = plant.Clone(scene.lab)
    with plant.alone(scene.lab, clone.primary) as server:
        scene.branch(server, stray=True)
    h.sync(PATIENCE)  # Until they have passed the clone's beginning, either plant is the mirrors' own.
    with scene.fault("clone", clone.sender), contextlib.ExitStack() as stack:
        stack.enter_context(clone)
        clone.sender.wait_for_state(timeout=PATIENCE)
        clone.sender.run("resend", "--copy")
        with scene.storm():
            time.sleep(5)
            with scene.fault("empty_disk", scene.victim):
                scene.victim.kill()
                scene.victim.wipe()
                scene.victim.start()
            time.sleep(_PAST_THE_ALLOWANCE)
        stack.close()
        time.sleep(_AFTER_A_CLONE)
    # Not within the fault, since nodes are rightly live again before the command has returned.
    wait_for(lambda: _name_plant(scene), "the plant to be named", PATIENCE)


def _switchover(scene: Scene, synchronous: bool) -> None:
    h = scene.historian
    old, spare = h.primary, next(spare for spare in scene.spares if spare is not h.primary)
    spare.follow()
    if synchronous:
        with scene.fault("new_standby", old):  # Commits wait until it has caught up.
            spare.become_synchronous()
    with scene.storm():
        time.sleep(scene.draw.uniform(2, 5))
        with scene.fault("failover" if synchronous else "switchover", old):
            if synchronous:
                plant.fail_over_while_commits_wait(h, spare, scene.draw.uniform(1, 4))
            else:
                plant.fail_over(h, spare, crash=False)
    old.wipe()


def _delay(scene: Scene, rising_for: int) -> None:
    """A longer path delays all at once. A queue fills by degrees, and so makes no silence."""
    proxies = scene.historian.proxies
    steps = 10 * rising_for + 1
    with scene.fault("delay", proxies[0]), scene.storm():
        for step in range(1, steps + 1):
            for proxy in proxies:
                proxy.delay(4.5 * step / steps)
            time.sleep(0.1)
        time.sleep(25)  # Longer than a mirror may remember what the delay used to be.
        for proxy in proxies:
            proxy.delay(0)


def _write_out(scene: Scene, restart: bool) -> None:
    """Gets the rows so far into the victim's files by its next stop, so that replay will not mend them."""
    scene.historian.primary.sql("CHECKPOINT")
    scene.victim.wait_for_lsn(scene.historian.primary.lsn(), PATIENCE)
    if restart:
        with scene.fault("restart", scene.victim):
            scene.victim.stop(PATIENCE)
            scene.victim.start()
        scene.victim.wait_for_state("live", timeout=PATIENCE)


def _damage(scene: Scene, kind: str, killed: bool) -> None:
    mirror = scene.victim
    targets = damage.Targets.find(scene.historian.primary, scene.schema)
    _write_out(scene, restart=killed)
    with scene.storm(), scene.fault(kind, mirror) as details:
        if killed:
            end(mirror.processes())
        else:
            mirror.stop(PATIENCE)
        details += ["killed" if killed else "stopped"]
        details += [damage.KINDS[kind](damage.pgdata(mirror), targets, scene.draw)]
        mirror.start()


def _running_backup(scene: Scene) -> None:
    """The tables are copied before a restartpoint, and all else after it."""
    mirror = scene.victim
    pgdata = damage.pgdata(mirror)
    top = scene.draw.choice([mirror.data_dir, pgdata])
    early, backup = mirror.directory / "backup-of-tables", mirror.directory / "backup"
    subprocess.run(["cp", "-aT", pgdata / "base", early], capture_output=True)  # Files come and go.
    time.sleep(3)
    _write_out(scene, restart=True)
    subprocess.run(["cp", "-aT", top, backup], capture_output=True)
    shutil.rmtree(backup / pgdata.relative_to(top) / "base")
    early.rename(backup / pgdata.relative_to(top) / "base")
    with scene.storm(), scene.fault("pgdata_backup", mirror) as details:
        details.append(f"of {top.name}")
        end(mirror.processes())
        shutil.rmtree(top)
        backup.rename(top)
        mirror.start()


def _frozen_postmaster(scene: Scene) -> None:
    """Replay and the open sessions go on, but no new reader gets in."""
    postmaster = psutil.Process(int((damage.pgdata(scene.victim) / "postmaster.pid").read_text().split()[0]))
    with scene.storm(), scene.fault("freeze_postmaster", scene.victim):
        postmaster.suspend()
        time.sleep(12)
        with contextlib.suppress(psutil.NoSuchProcess):
            postmaster.resume()


def _old_site(scene: Scene) -> None:
    """A mirror and all its receivers return from snapshots while the fibre is cut."""
    nodes = [scene.victim, *scene.historian.receivers]
    with scene.fault("snapshot", *nodes):
        snapshot = Snapshot(*nodes)
    time.sleep(5)
    with _cut(scene):
        with scene.fault("old_disk", *nodes):
            scene.victim.reboot()
            for receiver in scene.historian.receivers:
                receiver.kill()
            snapshot.restore()
            for node in nodes:
                node.start()
        time.sleep(10)


def _restarts_in_silence(scene: Scene) -> None:
    """The mirror's machine restarts beside sound receivers, and then its process beside a dead one."""
    mirror, receiver = scene.victim, scene.historian.receivers[0]

    def restart(kind: str, stop: Callable[[], None]) -> None:
        with scene.fault(kind, mirror):
            stop()
            mirror.start()
        with contextlib.suppress(LabError):  # The judge will see that it did not.
            wait_for(mirror.answers, "it to open", _PAST_THE_ALLOWANCE, interval=0.2)
        time.sleep(1)

    with _cut(scene):
        time.sleep(3)
        restart("reboot", mirror.reboot)
        with scene.fault("kill", receiver):
            receiver.kill()
            restart("kill", mirror.kill)
            receiver.start()


class Upheaval(NamedTuple):
    act: Callable[[Scene], None]
    # Its storm strikes nothing, corporate processes, all but the victim's, or also its siblings' disks.
    beside: Literal["nothing", "processes", "others", "siblings' disks"]


def _all() -> Iterator[tuple[str, Upheaval]]:
    for imports, name in ((False, "fork"), (True, "fork_in_import")):
        for with_sender, suffix in ((False, ""), (True, "_with_sender")):
            act = functools.partial(_fork, with_sender=with_sender, imports=imports)
            yield name + suffix, Upheaval(act, "processes")
    yield "lost_wal", Upheaval(_lost_wal, "processes")
    yield "clone", Upheaval(_clone, "others")
    yield "switchover", Upheaval(functools.partial(_switchover, synchronous=False), "processes")
    yield "synchronous_failover", Upheaval(functools.partial(_switchover, synchronous=True), "processes")
    yield "delay", Upheaval(functools.partial(_delay, rising_for=0), "processes")
    yield "queue", Upheaval(functools.partial(_delay, rising_for=10), "processes")
    for kind in damage.KINDS:
        for killed, suffix in ((False, ""), (True, "_killed")):
            act = functools.partial(_damage, kind=kind, killed=killed)
            yield kind + suffix, Upheaval(act, "siblings' disks")
    yield "pgdata_backup", Upheaval(_running_backup, "siblings' disks")
    yield "frozen_postmaster", Upheaval(_frozen_postmaster, "others")
    yield "old_site", Upheaval(_old_site, "nothing")
    yield "restarts_in_silence", Upheaval(_restarts_in_silence, "nothing")


UPHEAVALS = dict(_all())
