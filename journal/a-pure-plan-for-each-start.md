# A pure plan for each start

## The problem

One class of 948 lines and about 40 members chose how the standby starts, saved and shared the page map, scrubbed, and withheld pages. The choice among its kinds of start was spread over five
functions, between reads and writes of the disk, and rested on flags that earlier starts had left. Only tests with a real server could reach it, at seconds for each case.
Waypoints will add another kind of start, in which a mistake gives wrong rows, so the choice had to become testable first.

## Options

These were weighed by reading. Nothing here was meant to change behaviour or speed.

| Option | Verdict |
|---|---|
| One function that returns where to start, what to check and when to open | Not possible as one call. The files to check depend on the manifest after it has followed the WAL, and how far it follows depends on the kind. The position for opening depends on what the check has read |
| Put the whole class on the simulator's disk | It reads stamps by `stat`, reads past the page cache and shares memory with a server. It would also need a model of replay, and would then test that model |
| A state machine that returns one action at a time | A start is a straight line with one retry. The machine would be longer than the line |
| **Three pure functions, with the I/O between them** | Chosen: `PlanStart()`, `ChooseFilesToCheck()` and `PlanOpening()`. The seeded test draws 26,000 starts, and needs no server |

The page map's file and shared memory went to `PageMap`, the queue and the scrub to `Scrubber`, and withheld pages and hidden maps to `Quarantine`. What is left is `DirectoryGuard`.

## How a waypoint fits

It needs one more field of `StartFacts`, one more `StartPlan::Kind`, and a line in `ChooseKind()` after the stand-in. `trace_to` and the position in `stand_in` already say how far the manifest follows and
as of where the tags are published. Every kind that replays from the plant's checkpoint passes the one place that removes the stand-in, which is where the waypoint must go too.

## Wrong guesses

- That a blind copy is a kind of start. It is known only after the attempt to publish the tags, and can go with a trial or with a check that comes first. So it is a predicate of its own.
- That a start within a base copy is a kind. It can be a trial at the same time, and then the owed checks decide the restart. So `too_early` is a flag of the plan.
- That the second plan, after a stand-in has failed, always checks first. It may defer the check, as it did before. A finding then leads to a third start.

## What is not covered

The seeded test checks the choices, and not their execution on a disk that forgets. That is still left to `scripts/soak-restarts` and the tests with real servers.
The review of a running standby, with its rules for visibility maps, is still in `DirectoryGuard`.
