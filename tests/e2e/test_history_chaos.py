"""pgdiode under random faults, as its clients see it. scripts/chaos is the long form."""

import dataclasses

import pytest

from history import chaos, first_copy, hub_lab
from history.events import Fault, History, now
from history.judge import Judge
from history.plan import draw_plan
from history.recorder import Recorder
from history.report import render
from lab import Options, plant, wait_for
from lab.front import SPREADS


def broken(history):
    judge = Judge(history)
    verdicts = judge.verdicts()
    print(render(judge, verdicts))
    return {violation.kind for verdict in verdicts for violation in verdict.violations}


def stressed():
    options = chaos.stressed(Options())
    return {name: getattr(options, name) for name in ("diode_args", "primary_settings", "config")}


@pytest.mark.timed
def test_random_faults_leave_the_judge_nothing_to_report(start_lab, size):
    run = chaos.Chaos(start_lab(mirrors=2, **stressed()))
    faults = size(24, 200)
    history = run.run(draw_plan(1, run.roles, faults, size(8, 25), gap=1.5), wal_mb_s=size(1, 5))
    assert broken(history) == set()
    assert sum(fault.kind != "snapshot" for fault in history.all(Fault)) == faults


@pytest.mark.parametrize(
    "checksums, upheavals, kinds",
    [
        (True, ["fork_in_import_with_sender"], {"fork", "reseed"}),
        (False, ["synchronous_failover", "pgdata_bits_killed"], {"failover", "pgdata_bits"}),
    ],
    ids=["fork", "failover_and_damage"],
)
@pytest.mark.timed
@pytest.mark.parametrize("spread", SPREADS)
def test_upheavals_leave_the_judge_nothing_to_report(start_lab, checksums, upheavals, kinds, spread):
    lab = start_lab(receivers=2, mirrors=2, checksums=checksums, **stressed())
    run = chaos.Chaos(lab, spread=spread, spares=True)
    history = run.run(run.upheavals(1, upheavals, gap=1.5), wal_mb_s=1)
    assert broken(history) == set()
    assert kinds <= {fault.kind for fault in history.all(Fault)}


@pytest.mark.long
@pytest.mark.timed
def test_faults_leave_a_hubs_clients_nothing_to_report(start_lab):
    options = hub_lab.equipped(chaos.stressed(Options(receivers=2, mirrors=2, hubs=1)), day_seconds=5)
    run = chaos.Chaos(start_lab(**dataclasses.asdict(options)))
    history = run.run(draw_plan(1, run.roles, 48, 12, gap=2), wal_mb_s=1)
    assert broken(history) == set()
    assert {"hub", "routes", "past", "history"} <= {
        v.promise for v in Judge(history).verdicts() if v.evidence
    }


@pytest.mark.cold
@pytest.mark.timed
def test_a_first_copy_of_a_churning_plant_raises_no_alarm(create_lab, size):
    seed, seconds = 2, size(6, 60)  # With upserts, and without checksums.
    variant = first_copy.Variant.of(seed, seconds)
    options = first_copy.options_for(Options(seed=seed, receivers=1, mirrors=1), variant)
    lab = create_lab(**dataclasses.asdict(options))
    assert broken(first_copy.FirstCopy(lab, variant, seconds, wal_mb_s=size(2, 30)).run()) == set()


def test_a_halt_is_accepted_only_if_wal_was_lost_for_good(start_lab, tmp_path):
    h = start_lab().historian
    mirror = h.mirrors[0]
    with Recorder(h.primary.dsn, {mirror.name: mirror.dsn}, tmp_path / "record") as recorder:
        reader = recorder.readers[mirror.name]
        wait_for(lambda: reader.latest and all(reader.latest.position), "the first commits")
        start = now()
        h.sender.stop()
        plant.drop_slot(h.primary)
        plant.recycle_wal(h.primary)
        h.sender.start()
        loss = Fault("lost_slot", "sender", h.sender.name, start, now(), survivable=False)
        wait_for(lambda: reader.latest.state == "halted", "the mirror to halt")
        recorder.finish(patience=5)

    events = History.load([tmp_path / "record"]).events
    assert broken(History([*events, loss])) == set()
    assert {"needless halt", "behind"} <= broken(
        History([*events, dataclasses.replace(loss, survivable=True)])
    )
