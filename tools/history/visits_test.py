"""The judge's rules about hubs, routes, past moments and history. Each case plants one wrong record."""

import dataclasses

import pytest

from history import copies, ways
from history.events import (
    Change,
    Clocks,
    End,
    FailedVisit,
    Fault,
    History,
    Read,
    ShutOut,
    Start,
    Visit,
    Write,
)
from history.judge import Judge

SECONDS = 100
STEADY = (ways.HUB, ways.FLEET, ways.ROUTE, ways.STRICT_ROUTE)


def visit(way, at, number, count=None, kind=Visit, **more):
    """It shows the commits up to `number`, or only `count` of them."""
    count = count or number
    tallies = [[[count, count, number, count]] * 2]
    state = more.pop("state", "" if way in ways.ON_THE_HUB else "live")
    return kind(way, at, at + 0.01, state, "", [0], [[number, 2 * number]], tallies, **more)


def past(moment, number, **more):
    return visit(ways.PAST, 90, number, **{"state": "past", "moment": moment, "clock": moment} | more)


def verdicts(*extra, silent=(0, 0)):
    """One writer commits once a second. All read at once, except on the hub while it is `silent`."""
    numbers = list(range(1, SECONDS + 1))
    events = [Start(1, ["m"], [], hub=True), End(SECONDS, [numbers]), *extra]
    for n in numbers:
        events += [Write(0, n, [1, 1], [1, 1], n - 0.2, n - 0.1, n, "committed"), Clocks(n, 0.001)]
        events += [visit("m", n + late, n, kind=Read) for late in (0.1, 0.6)]
        events += [visit(way, n + 0.5, n, session=1) for way in STEADY if not silent[0] < n < silent[1]]
    return {verdict.promise: verdict for verdict in Judge(History(events)).verdicts()}


def broken(*extra, **more):
    return {f"{name}: {v.kind}" for name, each in verdicts(*extra, **more).items() for v in each.violations}


def failure(way, sqlstate, at=50, query="read", **more):
    return FailedVisit(way, at, query, sqlstate, "", **more)


def test_right_answers_are_cleared():
    assert broken(*(visit(way, 50.7, 50, session=2) for way in (*ways.ON_THE_HUB, *ways.ROUTES))) == set()


@pytest.mark.parametrize("way", [*ways.ON_THE_HUB, *ways.ROUTES])
def test_every_way_must_give_each_row_once(way):
    assert broken(visit(way, 50.7, 50, count=49)) == {"prefix: gap"}
    assert broken(visit(way, 50.7, 50, count=51)) == {"prefix: phantom"}


def test_an_answer_without_the_historian_is_wrong():
    absent = Visit(ways.FLEET, 50.7, 50.8, "", "", [0], [[-1, 0]], [[[0] * 4] * 2])
    assert "prefix: phantom" in broken(absent)


@pytest.mark.parametrize("way, promise", [(ways.HUB, "hub"), (ways.ROUTE, "routes")])
def test_only_a_new_session_may_go_back(way, promise):
    assert broken(visit(way, 50.7, 49, session=2)) == set()
    assert broken(visit(way, 50.7, 49, session=1)) == {f"{promise}: back"}


def test_old_data_must_be_asked_for_or_be_called_stale():
    assert broken(visit(ways.HUB, 50.7, 47)) == {"hub: too old"}
    assert broken(visit(ways.STALE, 50.7, 10)) == set()
    assert broken(visit(ways.ROUTE, 50.7, 47)) == {"routes: too old"}
    assert broken(visit(ways.ROUTE, 50.7, 10, state="stale")) == set()
    assert broken(visit(ways.STRICT_ROUTE, 50.7, 45, state="stale")) == set()
    assert broken(visit(ways.STRICT_ROUTE, 50.7, 44, state="stale")) == {"routes: too old"}


def test_a_new_route_must_lead_to_a_live_mirror():
    assert broken(visit(ways.ROUTE, 50.7, 10, state="stale", connected=50.6)) == {"freshest: sent back"}


def test_only_its_own_fault_excuses_a_silent_hub():
    assert broken(silent=(20, 50)) == {"ports answer: dead port"}
    assert broken(Fault("kill", "hub", "hub", 20, 40), silent=(20, 50)) == set()
    assert broken(Fault("kill", "hub", "hub", 20, 30), silent=(20, 50)) == {"ports answer: dead port"}
    assert broken(Fault("kill", "hub", "hub", 40, 45), silent=(20, 50)) == {"ports answer: dead port"}


def test_errors_of_a_hub():
    assert broken(*(failure(ways.HUB, sqlstate) for sqlstate in ("", "40001", "55000", "HV00N"))) == set()
    assert broken(failure(ways.HUB, "XX000")) == broken(failure(ways.HUB, "HV021")) == {"hub: error"}
    assert (
        broken(failure(ways.HUB, "42P01", at=1), failure(ways.FLEET, "HV021", 50, copies.SHIFTING)) == set()
    )
    assert broken(failure(ways.FLEET, "55000", last_try=True)) == {"hub: never answers"}


@pytest.mark.parametrize("way", [ways.LEAVER, ways.LEAVERS_ROUTE])
def test_a_leaver_is_not_answered(way):
    assert broken(ShutOut(51, 60), visit(way, 50.7, 50)) == set()
    assert broken(ShutOut(50.6, 60), visit(way, 50.7, 50)) == {"shut out: let in"}


def test_only_the_leaver_is_refused_and_only_during_a_removal():
    removal = Fault("removal", "hub", "hub", 49, 51)
    assert broken(removal, failure(ways.LEAVER, "42501")) == set()
    assert broken(removal, failure(ways.LEAVER, "42501", at=52)) == {"hub: error"}
    assert broken(removal, failure(ways.HUB, "42501")) == {"hub: error"}


def test_a_past_moment_has_the_commits_until_then_and_no_other():
    assert broken(past(20.5, 20), past(20.95, 20), past(20.95, 21)) == set()
    assert broken(past(21.002, 20)) == {"past: too early"}
    assert broken(past(20.898, 21)) == {"past: too late"}
    assert broken(past(20.5, 20, count=19)) == {"prefix: gap"}
    assert broken(past(20.5, 20, clock=90)) == broken(past(20.5, 20, state="live")) == {"past: not past"}


def test_a_moment_may_lack_commits_only_while_the_plant_is_being_restored():
    assert broken(past(21.5, 15), Fault("fork", "primary", "p", 21.2, 21.7)) == set()
    assert broken(past(21.1, 15), Fault("fork", "primary", "p", 21.2, 21.7)) == {"past: too early"}


def test_only_a_gap_or_a_fork_takes_moments_from_a_vault():
    refused = failure(ways.PAST, "", 99, moment=30, last_try=True)
    assert broken(refused, Fault("kill", "mirror", "m", 29, 31)) == {"past: never answers"}
    assert broken(refused, Fault("stranded", "mirror", "m", 29, 31, "fork")) == set()


def test_only_a_restart_during_another_fault_may_be_unseen():
    refused = failure(ways.PAST, "", 99, moment=30, last_try=True)
    unseen = dataclasses.replace(refused, error=ways.UNSEEN_RESTART)
    primary, sender = Fault("kill", "primary", "p", 29, 31), Fault("kill", "sender", "s", 28, 32)
    assert broken(unseen, primary, sender) == set()
    for events in (refused, primary, sender), (unseen, primary), (unseen, sender):
        assert "past: never answers" in broken(*events)


def test_history_must_answer_in_the_end():
    assert broken(failure(ways.HISTORY, "55000")) == set()
    assert broken(failure(ways.HISTORY, "55000", last_try=True)) == {"history: never answers"}


def test_history_is_untested_until_it_gives_rows_that_the_plant_has_removed():
    read, removal = visit(ways.HISTORY, 50.7, 50), Change("retention", 40, 41, removed_until=10)
    assert verdicts(read)["history"].evidence == 0
    assert verdicts(dataclasses.replace(read, rows_from=20), removal)["history"].evidence == 0
    assert verdicts(read, removal)["history"].evidence == 1
