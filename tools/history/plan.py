"""Draws the faults. The same seed and the same nodes give the same plan.

Faults come in storms. Each storm spares just enough that the design promises to come through it unaided.
"""

import itertools
import random
from collections.abc import Collection, Iterator, Mapping
from dataclasses import dataclass

from history.events import Role
from history.excuses import LOST_DISK

_NODE = ("kill", "restart", "freeze", "crash_loop", "empty_disk", "old_disk", "flipped_bits")
KINDS: dict[Role, tuple[str, ...]] = {
    "primary": ("restart", "kill"),
    "sender": _NODE,
    "link": ("cut",),
    "receiver": _NODE,
    "mirror": (*_NODE, "kill_postgres", "freeze_supervisor"),
    "hub": ("kill", "restart", "freeze", "crash_loop", "empty_disk", "kill_postgres", *["removal"] * 3),
}
_LEAVE_IT_RUNNING = ("freeze", "freeze_supervisor", "cut")
_OF_A_PROCESS = ["kill", "restart", "freeze", "crash_loop"]
_BESIDE_AN_UPHEAVAL = 3  # Faults.
ONE_OF_TWO = "one of two"


@dataclass(frozen=True)
class Step:
    at: float  # Seconds into its storm.
    kind: str
    role: Role
    node: str
    seconds: float
    seed: int


@dataclass(frozen=True)
class Storm:
    name: str
    steps: list[Step]
    victim: str = ""  # Given for an upheaval, which is then what `name` names.
    seed: int = 0


def _menus(draw: random.Random, nodes: dict[str, Role]) -> Iterator[tuple[str, dict[str, list[str]]]]:
    """Each storm's name, and the faults that it allows on each node."""

    def having(*roles: Role) -> list[str]:
        return [node for node, role in nodes.items() if role in roles]

    for name in itertools.cycle(("everything", "corporate", "sender's disk", "corporate")):
        keeper = draw.choice(having("receiver"))
        spared, keep_disks = [], []
        if name == "everything":  # What no receiver heard must stay in the sender's spool.
            keep_disks = [keeper, *having("sender")]
        elif name == "corporate":  # One whole path stays sound, so lag is judged.
            spared = [keeper, draw.choice(having("mirror")), *having("primary", "sender", "link")]
        else:  # What the sender forgets must have been heard.
            spared = [keeper, *having("link")]
        yield name, {
            node: [kind for kind in KINDS[role] if kind not in LOST_DISK or node not in keep_disks]
            for node, role in nodes.items()
            if node not in spared
        }


def _steps(
    draw: random.Random, nodes: dict[str, Role], menu: dict[str, list[str]], count: int, gap: float
) -> list[Step]:
    steps: list[Step] = []
    at, free_at = 0.0, dict.fromkeys(menu, 0.0)
    while len(steps) < count:
        at = max(at + draw.expovariate(1 / gap), min(free_at.values()))
        free = [node for node in menu if free_at[node] <= at]
        # There is one sender and one link to three of the others, and their faults reach furthest.
        node = draw.choices(free, [3 if nodes[node] in ("sender", "link") else 1 for node in free])[0]
        seconds = draw.uniform(0, 1) if draw.random() < 0.3 else draw.uniform(1, 8)
        steps.append(Step(at, draw.choice(menu[node]), nodes[node], node, seconds, draw.getrandbits(32)))
        free_at[node] = at + seconds + 0.5
    return steps


def draw_plan(
    seed: int,
    nodes: dict[str, Role],
    faults: int,
    storm_size: int,
    gap: float,
    survivors: Collection[str] = (),
) -> list[Storm]:
    """Faults start `gap` seconds apart on average. Each node has one at a time. None ends a survivor."""
    draw = random.Random(seed)
    storms = []
    for first, (name, menu) in zip(range(0, faults, storm_size), _menus(draw, nodes)):
        for node in menu.keys() & survivors:
            menu[node] = [kind for kind in menu[node] if kind in _LEAVE_IT_RUNNING]
        storms.append(Storm(name, _steps(draw, nodes, menu, min(storm_size, faults - first), gap)))
    return storms


def draw_upheavals(seed: int, nodes: dict[str, Role], beside: Mapping[str, str], gap: float) -> list[Storm]:
    """One storm for each upheaval, in a random order. `beside` says what each one's storm may strike."""
    draw = random.Random(f"upheavals {seed}")
    mirrors, receivers = ([node for node in nodes if nodes[node] == role] for role in ("mirror", "receiver"))
    storms = []
    for name in draw.sample(list(beside), len(beside)):
        victim = draw.choice(mirrors)
        struck = [mirror for mirror in mirrors if mirror != victim or beside[name] == "processes"]
        extra = ["empty_disk"] * 2 if beside[name] == "siblings' disks" else ["kill_postgres"]
        if draw.random() < 0.5:  # Without its machine's memory, a halted mirror needs that of all receivers.
            menu = {mirror: [*_OF_A_PROCESS, *extra, "reboot", "reboot"] for mirror in struck}
        else:
            menu = {mirror: [*_OF_A_PROCESS, *extra] for mirror in struck}
            menu |= dict.fromkeys(draw.sample(receivers, len(receivers) - 1), _OF_A_PROCESS)
        count = _BESIDE_AN_UPHEAVAL if menu and beside[name] != "nothing" else 0
        storms.append(Storm(name, _steps(draw, nodes, menu, count, gap), victim, draw.getrandbits(32)))
    return storms


def draw_twin_storm(seed: int, twins: dict[str, Role], faults: int) -> Storm:
    """Faults for one of two senders or fibres at a time. Each waits until the last has been mended."""
    draw = random.Random(f"twins {seed}")
    steps = []
    for node in draw.choices(list(twins), k=faults):
        kind = draw.choice([kind for kind in KINDS[twins[node]] if kind != "old_disk"])
        steps.append(Step(0, kind, "twin", node, draw.uniform(0, 6), draw.getrandbits(32)))
    return Storm(ONE_OF_TWO, steps)


def interleave(storms: list[Storm], others: list[Storm]) -> list[Storm]:
    """Spreads each list evenly over the whole, in its own order."""
    placed = [((i + 0.5) / len(each), storm) for each in (storms, others) for i, storm in enumerate(each)]
    return [storm for _, storm in sorted(placed, key=lambda pair: pair[0])]
