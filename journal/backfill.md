# WAL since a promotion, for a sender that has lost its disk

## The problem

A sender with no ledger finds no slot on a promoted standby. That looks just like a first installation. If mirrors exist, they wait where the old primary's log ended.
If none does, shipping from there made [the first mirror wait 105 s](bugs/first-mirror-waited-for-old-wal.md). 0.4.0 went back by 30 s of the link, and left a gap beyond that, though the plant had the WAL.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Find evidence on the plant that a sender had been there | It installs nothing, and a slot does not reach a standby. [Heartbeats prove nothing](bugs/an-empty-sender-long-after-a-failover.md) |
| Send the base copy first, and then take the log back to the promotion | The first mirror would open, and then be stale for those 105 s |
| Read the old WAL over a second connection | One more WAL sender on the plant, one more thread, and a need to prove that both reach the same server |
| Give the old frames live waves | In the log's queue they would delay commits, and the copy's queue counts progress for one run only |
| **One connection that takes turns, and frames that are only repaired** | |

A spare's runs were already sent by visits alone, with an allowance of their own, and mirrors already join runs. So no format on the wire changes, and the corporate side of 0.4.0 needs nothing new.

## What it took besides

- Beacons must claim the old WAL before any of it is cut, or mirrors halt, and a reseed that was ordered in advance would pass over it. A mirror keeps the *least* that it has heard of each run, so each backfill run claims all that is still owed.
- On PostgreSQL 18, reading behind a new slot moved the slot back, which could take it beyond its limit. `StreamBehindSlot` does not.
- The digest log takes a step back for a fork, and would have forgotten the live log. It leaves backfill runs out, so an export of that WAL has only its links to later WAL as proof.
- The run goes on past the live log's start as far as a commit, since WAL with no commit joins nothing.
- If the WAL is gone, the server ends the connection. So the backfill has the first turn, before a base copy can have begun.

## Results

`BackfillScenarioTest` has 3 MB of noise on a link of 8 Mbit/s. A new commit reaches the receiver within 1 s while the old WAL is still missing, and the mirror never halts,
also through a spool of half that size and after a power cut, a reconnection or a cut. With the backfill switched off, both cases halt on a gap.

The link's 30 s went away, so a first mirror again waits for 128 MiB at most.

## Cost and limits

- A first installation on a plant that has failed over, and still has all WAL since, sends that WAL for nothing, at low priority.
- While old WAL is read, the live log can wait 0.5 s.
- At first it went back to the last promotion only, which [left gaps](bugs/wal-skipped-after-a-failover.md).
