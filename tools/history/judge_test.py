"""The judge's rules about time and faults, on made-up records. tests/e2e has those on real servers."""

import dataclasses

import pytest

from history import drift
from history.events import (
    Alarm,
    Audit,
    End,
    FailedRead,
    Fault,
    History,
    Log,
    Mishap,
    Read,
    Start,
    Topology,
    Usage,
    Write,
)
from history.excuses import LOST_DISK
from history.judge import Judge
from history.plan import KINDS, draw_plan

SECONDS = 100


def write(writer, number):
    """Both writers commit once a second, at the same time."""
    return Write(writer, number, [1, 1], [1, 1], number - 0.2, number - 0.1, number, "committed")


def read(at, position, state="live", reason="", mirror="m"):
    heads, tallies = [[n, 2 * n] for n in position], [[[n, n, n, n]] * 2 for n in position]
    return Read(mirror, at, at + 0.01, state, reason, [0, 0], heads, tallies)


def broken(*extra, outage=(0, 0), state="stale", reason="", audit=()):
    """The violations, if the mirror stands still during `outage` and is otherwise prompt."""
    numbers = list(range(1, SECONDS + 1))
    reads = [
        read(n + 0.5, [outage[0]] * 2, state, reason) if outage[0] < n < outage[1] else read(n + 0.5, [n, n])
        for n in numbers
    ]
    reads += [dataclasses.replace(each, mirror="port") for each in reads if each.state == "live"]
    writes = [write(writer, n) for writer in (0, 1) for n in numbers]
    frame = [Start(2, ["m"], list(audit), ["port"]), Topology(2), End(SECONDS, [numbers] * 2)]
    verdicts = Judge(History([*frame, *writes, *reads, *extra])).verdicts()
    return {violation.kind for verdict in verdicts for violation in verdict.violations}


def fault(role, node, start=20, end=30, kind="kill"):
    return Fault(kind, role, node, start, end)


def test_a_prompt_mirror_is_cleared():
    assert broken() == set()


def test_no_fault_excuses_an_alarm():
    assert broken(Alarm(25, "m", "build: db-2"), fault("mirror", "m", kind="empty_disk")) == {
        "needless alarm"
    }


def test_overlapping_commits_may_take_either_order_but_not_both():
    assert broken(read(7.1, [7, 6])) == set()
    assert broken(read(7.1, [6, 7])) == set()
    assert broken(read(7.1, [7, 6]), read(7.1, [6, 7])) == {"reorder"}


def test_a_transaction_cannot_show_before_its_commit_is_sent():
    assert broken(read(6.8, [7, 7])) == {"phantom"}


@pytest.mark.parametrize(
    "faults, excused",
    [
        ([], False),
        ([fault("sender", "s")], True),
        ([fault("mirror", "m")], True),
        ([fault("mirror", "sibling")], False),
        ([fault("receiver", "r1")], False),
        ([fault("receiver", "r1"), fault("receiver", "r2")], True),
        ([fault("sender", "s", 1, 2)], False),
    ],
)
def test_only_a_fault_on_every_path_excuses_lag(faults, excused):
    assert broken(*faults, outage=(20, 30)) == (set() if excused else {"slow"})


@pytest.mark.parametrize(
    "node, kind, at",
    [
        ("m", "freeze", 30.1),
        ("m", "freeze", 30.3),
        ("m", "freeze_supervisor", 30.1),
        ("m", "kill", 30.1),
        ("sibling", "freeze", 30.1),
    ],
)
def test_a_false_live_is_never_excused(node, kind, at):
    found = broken(
        fault("sender", "s"), fault("mirror", node, kind=kind), read(at, [20, 20]), outage=(20, 30)
    )
    assert found == {"false live"}


def test_the_time_that_a_mirror_gives_must_not_flatter_it():
    assert broken(dataclasses.replace(read(7.9, [7, 7]), as_of=7.9)) == set()
    assert broken(dataclasses.replace(read(8.4, [7, 7]), as_of=8.4)) == {"false time"}


def test_a_frozen_standby_may_be_called_halted_while_that_is_true():
    frozen, words = fault("mirror", "m", kind="freeze"), "halted at 0/1A: stopped by a signal"
    assert broken(frozen, outage=(20, 30), state="halted", reason=words) == set()
    assert broken(frozen, outage=(20, 35), state="halted", reason=words) == {"needless halt"}
    assert broken(frozen, outage=(20, 30), state="halted", reason="0/1A is missing") == {"needless halt"}


def test_silence_must_be_called_stale():
    cut = fault("link", "fibre", kind="cut")
    assert broken(cut, outage=(20, 30)) == set()
    assert broken(cut, outage=(20, 30), state="catching_up") == {"not stale"}


def test_a_halt_needs_a_position_and_a_cause():
    killed = fault("sender", "s")
    lost = dataclasses.replace(killed, survivable=False)
    assert broken(lost, outage=(20, 200), state="halted", reason="halted at 0/1A") == set()
    assert broken(lost, outage=(20, 200), state="halted", reason="halted") == {"unexplained halt"}
    assert broken(lost, outage=(20, 200), state="repairing") == {"behind"}
    assert broken(killed, outage=(20, 30), state="halted", reason="halted at 0/1A") == {"needless halt"}


@pytest.mark.parametrize(
    "at, sqlstate, found",
    [
        (9, "", set()),
        (9, "40001", set()),
        (9, "XX001", {"error"}),
        (0, "42P01", set()),
        (9, "42P01", {"back"}),
    ],
)
def test_errors_of_reads(at, sqlstate, found):
    assert broken(FailedRead("m", at, sqlstate, "")) == found


def test_the_strict_port_may_go_back_a_little_but_nothing_excuses_old_data():
    assert broken(read(30, [29, 29], mirror="port"), read(30.1, [25, 25], mirror="port")) == set()
    assert broken(fault("sender", "s"), read(30.1, [24, 24], mirror="port")) == {"too old"}
    assert broken(read(6.8, [7, 7], mirror="port")) == {"phantom"}


def test_an_audit_is_never_cancelled_and_its_data_stands_still():
    assert broken(Audit("m", 5, 9, True, ""), Audit("m", 15, 16, True, "57P01"), audit=["m"]) == set()
    assert broken(Audit("m", 5, 9, False, ""), audit=["m"]) == {"changed"}
    assert broken(Audit("m", 5, 9, True, "40001"), audit=["m"]) == {"cancelled"}
    assert broken(FailedRead("m", 9, "40001", ""), audit=["m"]) == {"cancelled"}


@pytest.mark.parametrize("figure", ["memory_mb", "files", "disk_mb"])
def test_what_a_process_holds_may_rise_only_at_first(figure):
    def hour(amount):
        steady = [Usage(at, "r", 1, 50, 50, 50) for at in range(0, 3600, 5)]
        return [dataclasses.replace(each, **{figure: amount(each.at)}) for each in steady]

    assert broken(*hour(lambda at: min(at, 1000))) == set()
    assert broken(*hour(lambda at: 50 + at / 10)) == {"rises"}


def test_lag_must_not_drift():
    def rising(lag):
        return [trend.rises for trend in drift.of_lag("m", [(at, lag(at)) for at in range(3600)])]

    assert rising(lambda at: 0.02 if at % 30 else 0.35) == [False, False]
    assert rising(lambda at: at / 3600) == [True, False]
    assert rising(lambda at: 0.02 if at % 30 else at / 1500) == [False, True]


def test_only_its_own_fault_excuses_the_primary():
    failed = Write(0, 999, [1, 1], [1, 1], 21, None, 22, "aborted", "connection lost")
    assert broken(failed, fault("primary", "p")) == set()
    assert broken(failed, fault("sender", "s")) == {"delayed"}
    assert broken(fault("primary", "p", 20, 80, "restart")) == {"held up"}


def test_an_acknowledged_commit_must_stay_on_the_primary():
    assert "contradicted" in broken(write(0, SECONDS + 1))


def test_a_history_survives_the_disk(tmp_path):
    events = [write(0, 1), read(2, [1, 0]), fault("link", "fibre"), Mishap(1, "m", "two\nlines")]
    log = Log(tmp_path / "log")
    for event in events:
        log.add(event)
    assert History.load([log.path]).events == events


def test_a_plan_is_seeded_and_uses_every_fault_and_keeps_a_receivers_disk():
    receivers = {"r1", "r2", "r3"}
    nodes = {"p": "primary", "s": "sender", "l": "link", "m1": "mirror", "m2": "mirror", "h": "hub"}
    nodes.update(dict.fromkeys(sorted(receivers), "receiver"))
    storms = draw_plan(1, nodes, 2010, 25, 2)
    assert storms == draw_plan(1, nodes, 2010, 25, 2) != draw_plan(2, nodes, 2010, 25, 2)
    steps = [step for storm in storms for step in storm.steps]
    assert len(steps) == 2010
    assert {(step.role, step.kind) for step in steps} == {(r, k) for r, kinds in KINDS.items() for k in kinds}
    for storm in storms:
        lost = {step.node for step in storm.steps if step.kind in LOST_DISK}
        assert not receivers <= lost
        assert "s" not in lost or all(step.node != "l" for step in storm.steps)

    steps = [step for storm in draw_plan(1, nodes, 500, 25, 2, ["s", "m1"]) for step in storm.steps]
    assert {step.kind for step in steps if step.node in ("s", "m1")} == {"freeze", "freeze_supervisor"}
