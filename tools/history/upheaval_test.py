"""The judge's rules about histories, silence, the balancer and statuses, on made-up records."""

import dataclasses

import pytest

from history.events import Branch, Claim, End, Fault, History, Read, Start, Topology, Write
from history.judge import Judge
from history.plan import draw_plan, draw_upheavals, interleave
from history.upheavals import UPHEAVALS

SECONDS = 200
PORTS = ("strict", "ordinary")


class Record:
    """One writer commits once a second. Until a test says otherwise, all read twice a second and are prompt.

    With `fork`, the plant is restored at that second to what it held ten seconds before.
    """

    def __init__(self, fork=None):
        self.events = [Start(1, ["m", "sibling"], [], ["strict"], ["ordinary"]), Topology(2)]
        numbers = list(range(1, SECONDS + 1))
        self.histories = {0: numbers}
        if fork:
            self.histories = {0: numbers[:fork], 1: numbers[: fork - 10] + numbers[fork:]}
            self.events.append(Branch(fork + 0.1, 1, 0, [fork - 10]))
        for branch, own in self.histories.items():
            for after, n in zip([0, *own], own):
                if not branch or n > fork:
                    times = (n - 0.2, n - 0.1, n)
                    self.events.append(Write(0, n, [1, 1], [1, 1], *times, "committed", "", branch, after))
        self.events.append(End(SECONDS, [self.histories[max(self.histories)]]))
        self.reads = {}
        for name in ("m", "sibling", *PORTS):
            for at in (tick / 2 + 0.25 for tick in range(2, 2 * SECONDS + 1)):
                self.reads[name, at] = self.read(name, at, int(at), int(bool(fork) and at > fork + 1))

    def read(self, name, at, number, branch=0, state="live", reason=""):
        count = sum(n <= number for n in self.histories.get(branch, self.histories[0]))
        shown = ([0], [[number, 2 * count]], [[[count, count, number, count]] * 2])
        return Read(name, at, at + 0.01, state, reason, *shown, branch=branch, connected=at)

    def silence(self, name, since, until):
        self.reads = {(n, at): r for (n, at), r in self.reads.items() if n != name or not since < at < until}
        return self

    def hold(self, name, since, until, number, branch=0, state="stale", reason="at 0/1A: the log has forked"):
        for n, at in self.reads:
            if n == name and since < at < until:
                self.reads[n, at] = self.read(name, at, number, branch, state, reason)
        return self

    def broken(self, *extra, promises=None):
        verdicts = Judge(History([*self.events, *self.reads.values(), *extra])).verdicts()
        return {
            v.kind for each in verdicts if not promises or each.promise in promises for v in each.violations
        }


def fault(kind, node="m", start=20, end=21):
    roles = {"m": "mirror", "sibling": "mirror", "r1": "receiver", "r2": "receiver", "fibre": "link"}
    return Fault(kind, roles.get(node, node), node, start, end)


LONG_CUT = fault("cut", "fibre", 15, 60)


def test_a_prompt_site_is_cleared():
    assert Record().broken() == set()


@pytest.mark.parametrize(
    "silent_until, faults, excused",
    [
        (22, [], True),
        (24, [], False),
        (24, [LONG_CUT, fault("kill", "sibling"), fault("kill", "r1"), fault("kill", "r2")], False),
        (24, [fault("kill", start=10, end=11)], False),
        (24, [fault("stranded", end=50), fault("reseed", end=50)], False),
        (38, [fault("kill")], True),
        (42, [fault("kill")], False),
        (142, [fault("kill")], False),
        (50, [fault("kill"), fault("kill", start=35, end=36)], True),
        (50, [fault("pgdata_bits")], True),
        (60, [fault("pgdata_bits")], False),
        (60, [fault("kill"), LONG_CUT], False),
        (60, [fault("kill"), LONG_CUT, fault("kill", "r1", 19, 60)], False),
        (60, [fault("kill"), fault("kill", "r1", 19, 60), fault("kill", "r2", 19, 60)], True),
        (60, [fault("reboot"), LONG_CUT], False),
        (60, [fault("reboot"), LONG_CUT, fault("kill", "r1")], True),
        (60, [fault("old_disk"), LONG_CUT], True),
    ],
)
def test_only_its_own_fault_closes_a_mirror_and_not_for_long(silent_until, faults, excused):
    found = Record().silence("m", 20, silent_until).broken(*faults, promises=["answers"])
    assert found == (set() if excused else {"no answer"})


def test_a_mirror_that_never_answers_is_seen():
    assert "no answer" in Record().silence("m", 0, 999).broken()


@pytest.mark.parametrize("port", PORTS)
def test_a_port_answers_while_a_mirror_is_fit_for_it(port):
    assert Record().silence(port, 0, 999).broken() == {"dead port"}
    assert Record().silence(port, 20, 24).broken() == set()
    assert Record().silence(port, 20, 27).broken(fault("freeze", end=27)) == {"dead port"}
    unchecked = [fault("freeze_supervisor", mirror, end=27) for mirror in ("m", "sibling")]
    assert Record().silence(port, 20, 27).broken(*unchecked) == set()


def all_stale(record, since=20, until=40):
    for name in ("m", "sibling", "ordinary"):
        record.hold(name, since, until, since)
    return record.silence("strict", since, until)


def test_with_no_live_mirror_only_the_strict_port_may_refuse():
    cut = fault("cut", "fibre", 20, 40)
    assert all_stale(Record()).broken(cut) == set()
    assert all_stale(Record()).silence("ordinary", 20, 40).broken(cut) == {"dead port"}


@pytest.mark.parametrize("number, found", [(16, set()), (10, {"sent back"})])
def test_the_balancer_falls_back_only_to_the_freshest(number, found):
    record = all_stale(Record()).hold("ordinary", 30, 31, number)
    assert record.broken(fault("cut", "fibre", 20, 40)) == found


def test_a_stale_mirror_will_do_only_if_no_better_one_answers():
    record = Record().hold("m", 20, 40, 20).hold("ordinary", 20, 40, 20).silence("strict", 20, 40)
    assert "sent back" in record.broken(promises=["freshest"])
    assert record.silence("sibling", 20, 40).broken(promises=["freshest"]) == set()


@pytest.mark.parametrize(
    "state, lag, found",
    [
        ("stale", 9.1, set()),
        ("stale", None, set()),
        ("stale", 8, {"false lag"}),
        ("live", None, {"false live"}),
    ],
)
def test_a_status_is_never_younger_than_the_data(state, lag, found):
    claim = Claim("m", 30, 30.01, state, "", lag)
    assert Record().hold("m", 20, 40, 20).broken(fault("delay", "fibre", 20, 40), claim) == found


def test_live_means_that_a_new_reader_gets_in():
    record, frozen = Record(), fault("freeze_postmaster", end=32)
    for key, read in record.reads.items():
        if key[0] == "m" and 20 < read.sent < 32:
            record.reads[key] = dataclasses.replace(read, connected=0)
    assert record.broken(frozen, Claim("m", 24, 24.01, "live", "", None)) == set()
    assert record.broken(frozen, Claim("m", 26, 26.01, "halted", "unanswerable", None)) == set()
    assert record.broken(frozen, Claim("m", 26, 26.01, "live", "", None)) == {"false health"}
    for start, found in [(26.05, set()), (29.5, {"false health"})]:
        killed = fault("kill", start=start, end=32)
        assert record.broken(frozen, killed, Claim("m", 26, 26.01, "live", "", None)) == found


def test_a_reader_has_the_plants_settings():
    record = Record()
    assert record.broken(dataclasses.replace(record.read("m", 9.3, 9), meaning="x")) == {"other setting"}


def test_a_delayed_link_is_not_silent_but_excuses_no_false_live():
    delay = fault("delay", "fibre", 20, 40)
    assert Record().hold("m", 20, 40, 20, state="catching_up").broken(delay) == set()
    assert Record().hold("m", 20, 40, 20, state="live").broken(delay) == {"false live"}


def test_two_plants_are_named_when_there_are_two_and_only_then():
    clone = fault("clone", "sender", 20, 50)
    named, unnamed = (Claim("r1", 40, 40.01, "stale", cause, None) for cause in ("two_plants", "silence"))
    assert Record().broken(clone, named) == set()
    assert Record().broken(clone, unnamed) == {"unnamed clone"}
    assert Record().broken(clone, unnamed, fault("kill", "r1", 30, 31)) == set()
    assert Record().broken(named) == {"false alarm"}


@pytest.mark.parametrize(
    "kind, found",
    [("pgdata_xact", set()), *((kind, {"false alarm"}) for kind in ("kill", "old_disk", "empty_disk"))],
)
def test_a_crash_or_an_old_disk_is_no_damage(kind, found):
    assert Record().broken(fault(kind), Claim("m", 22, 22.01, "halted", "damage", None)) == found


def test_a_clones_rows_are_never_shown():
    clone = Branch(20, 1, 0, [20], stray=True)
    assert Record().hold("m", 30, 31, 20, branch=1).broken(clone, promises=["prefix"]) == {"another plant"}


def forked(cause="fork"):
    """Both mirrors halt on the old history at 50, and are reseeded by 70."""
    record = Record(fork=50).silence("strict", 50, 70)
    for name in ("m", "sibling", "ordinary"):
        record.hold(name, 50, 70, 50, state="halted")
    for mirror in ("m", "sibling"):
        record.events += [dataclasses.replace(fault("stranded", mirror, 50, 70), detail=cause)]
    record.events += [fault("reseed", "sibling", 60, 70)]
    return record


RESEED = fault("reseed", "m", 60, 70)


def test_a_mirror_leaves_a_history_only_when_its_operator_says_so():
    assert forked().broken(RESEED) == set()
    assert forked().broken() == {"leap"}
    assert forked().broken(fault("reseed", "m", 30, 35)) == {"leap"}


def test_a_mirror_that_had_not_passed_the_fork_follows_the_new_history_unaided():
    assert forked().hold("m", 40.5, 70, 40).broken(promises=["prefix", "never back", "halts"]) == set()


def test_a_reseed_may_close_a_mirror_only_for_the_switch():
    assert forked().silence("m", 60, 70).broken(RESEED) == set()
    assert forked().silence("m", 52, 70).broken(RESEED) == {"no answer"}


def test_the_old_history_is_neither_live_nor_ever_shown_again():
    assert "false live" in forked().hold("m", 55, 56, 50, state="live").broken(RESEED)
    assert forked().hold("m", 80, 81, 50).broken(RESEED, promises=["never back"]) == {"back"}


def test_the_new_history_on_top_of_the_old_is_no_prefix():
    assert "phantom" in forked().hold("m", 55, 56, 55, branch=0).broken(RESEED)
    assert "phantom" in forked().hold("m", 69, 70, 45, branch=1).broken(RESEED)


def test_a_stranded_mirror_names_no_more_than_is_so():
    def saying(reason):
        return forked().hold("m", 55, 56, 50, state="halted", reason=f"at 0/1A: {reason}").broken(RESEED)

    assert saying("WAL is missing") == set()
    assert saying("replay is paused") == {"needless halt"}
    claim = Claim("m", 55, 55.01, "halted", "fork", None)
    assert forked().broken(RESEED, claim) == set()
    assert forked("gap").broken(RESEED, claim) == {"needless halt", "false alarm"}


@pytest.mark.parametrize(
    "kind, reason, found",
    [
        ("pgdata_bits", "its database cannot be trusted", set()),
        ("old_disk", "its database cannot be trusted", {"needless halt"}),
        ("freeze_postmaster", "stopped by a signal", set()),
        ("freeze_postmaster", "WAL is missing", {"needless halt"}),
    ],
)
def test_a_halt_names_the_mirrors_own_fault(kind, reason, found):
    record = Record().hold("m", 21, 22, 21, state="halted", reason=f"halted at 0/1A: {reason}")
    assert record.broken(fault(kind)) == found


def test_a_halt_on_the_new_history_is_needless():
    assert forked().hold("m", 80, 80.5, 80, branch=1, state="halted").broken(RESEED) == {"needless halt"}


def test_the_old_history_settles_its_own_unknown_outcomes():
    record = forked()
    record.events = [
        dataclasses.replace(e, outcome="unknown") if isinstance(e, Write) and e.number in (45, 50) else e
        for e in record.events
    ]
    assert record.broken(RESEED) == set()


def test_a_plan_has_each_upheaval_once_and_spares_what_it_needs():
    nodes = {"p": "primary", "s": "sender", "l": "link", "m1": "mirror", "m2": "mirror"}
    nodes |= {"r1": "receiver", "r2": "receiver"}
    beside = {name: upheaval.beside for name, upheaval in UPHEAVALS.items()}
    for seed in range(50):
        ordinary = draw_plan(seed, nodes, 100, 25, 2)
        storms = interleave(ordinary, draw_upheavals(seed, nodes, beside, 2))
        assert [storm for storm in storms if not storm.victim] == ordinary
        upheavals = [storm for storm in storms if storm.victim]
        assert sorted(storm.name for storm in upheavals) == sorted(UPHEAVALS)
        for storm in upheavals:
            struck = {step.node for step in storm.steps}
            assert not struck & {"p", "s", "l"} and not {"r1", "r2"} <= struck
            assert storm.victim not in struck or beside[storm.name] == "processes"
