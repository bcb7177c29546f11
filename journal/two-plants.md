# Two plants

## The problem

A clone of the plant, with its sender and key, is a second run whose signatures hold. Nodes once kept only the latest beacon, and a
mirror moved to whichever run that named. Five things look like a clone and must not count: a sender's restart, the same heard over a slower
path, a spare sender, a sender that waits for its primary, and a recording.

## The first rule, which lost

It is last seen at `09a9666`. Two runs that spoke over each other for a second were rivals, until one had been alone for 10 s. So timers chose the plant.
Each seed that fooled them added a list or a wait:

| Seed | What happened | What was added |
|---|---|---|
| 39 | Only the stopped clone's WAL covered a real gap | A list of disowned runs |
| 46681 | That list rotted, and a list of bad runs fails open | A list of good ones, though any run was still a last resort |
| 532038 | A delay made the original's clock look wrong, and the clone's was right | No preference for the right clock |
| 610745 | A delay ended, and the clone's beacons came in a lump | Four beacons must span half a second |
| 612171, 642088 | Emptied receivers heard little of the original | Two more waits |
| 660749 | The same | Nothing. The simulated clone was silenced instead |

That came to 14 collections of runs, and seed 3009345 still built from the clone. We guessed that a copy should be taken only on a receiver's word.
Tried, that moved the wrong answer from 21.8 s to 22.4 s. What the trace really shows is that one mirror knew of both plants all along, and had no way to tell the
emptied receivers or its sibling.

## The rule that we kept

- Beacons name the life of their primary. A run in a known life is the plant at once. A new life must be heard alone for ten beacons.
- Only receivers vouch, and only for what they heard themselves. Mirrors take nothing else, and there is no last resort.
- Once two plants have streamed together, nothing but an operator ends it.
- All of that is one `Roll`. Every node keeps it on disk and passes it on, mirrors too. The later decision wins, and within a decision all findings add up.

Waits count beacons that come as long after the last as they were made, and not seconds. That one test replaced the rules on lumps, loss and silence.

## Both on the same seeds

`pgdiode-sim --seeds 5000001-5012000 --clones 100`, of which 5,102 have a clone. The clone is never silenced. It starts amid the faults in 40%, and has the primary's memory in 30%.
The checker works out from the sockets what each mirror could have known.

| | Timers, `09a9666` | Lives and an operator, `5ff1b2f` |
|---|---|---|
| Wrong answers that a node could have known of | 113 | 0 |
| Wrong answers that none could | 123 | 165 |
| Needless halts | 18 | 0 |
| Halts on a clone that was heard alone | 9 | 14 |
| Halts on a gap beside WAL that nobody vouches for | None, since it was taken | 67 |
| Two plants named where there was one | 0 | 0 |
| Open, and live, while faults came | 57.4%, 21.0% | 56.7%, 20.5% |
| Simulated hours until every mirror was live again | 97.6 | 89.0 |
| From a sender's start to a visible commit, median of nine on a busy machine | 0.77 s | 0.58 s |
| Lines in `rivalry`, `roll`, `sources`, `live_runs` and `next_fetch` | 700 | 739 |

The second wins on wrong answers, 165 to 236, and that comes first. We expected it to be shorter too, and it is not: with the command and the roll's file, `src` grew
by 233 lines. Telling a recording or a slow path from a clone takes as much code whoever has the last word. Its price is the 67 halts, and an operator's visit.
In those that we traced, a restored plant's run ended within 2 s, and its sender then lost its disk. Another 14 and 13 seeds failed through a fault of the simulator, mended in `48063cd`.

Following a known life at once is a real trade. In a draft, waiting ten beacons for every run gave 148 wrong answers for 169, none of them knowable, and mirrors were live
for 19.6% of the time for 20.6%. We kept the quick path: senders restart often, and it misleads only if a clone has the primary's memory and starts while the original is silent.

## What we got wrong on the way

- We gave a spare sender with another clock 5 s to be a late echo. An idle original and its twin then went unnamed, and one burst chose the twin. The two clocks
  must now agree within a second on the order.
- We compared runs in pairs. An original in a crash loop never had three beacons in one run, so a beacon of another life now counts by itself. That gave false alarms,
  from a lump (seed 8016451) and from one replayed beacon (8043577), so it must be in step and 100 ms late.
- A sender whose disk fails has no run of three beacons either, so a clone with the same life went unnamed beside it (23009033 with `--clones 100`). A run now goes on with the count of
  the last one of its clock and life. Doing so for beacons that are passed on gave a false alarm (27019704), so it holds only at first hand.
  A clone that looks like a late echo still goes unnamed (23015408, 23032411).
- A run that is behind in both its clock and its WAL passed for the plant's past, even if it had just been taken for the plant (8017811).
- A sender that is cloned with its memory has the same run and the same packet counter, so no comparison of runs could see it. Its beacons were dropped as replays.
  They are now compared with the last hour's: two signed beacons of one number are proof. The simulator does not have this case.
- Seed 3009345 passes under the first rule too once the clone may speak, though its faults are the same: a few packets move, and the luck changes. So it is also pinned as a script,
  `ForgottenCloneScenarioTest`, which fails there.

No wait is proof. To nodes that have heard no other, a clone that is heard alone is the plant. `docs/limits.md` has what that leaves.
