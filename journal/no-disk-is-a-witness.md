# No disk is a witness

## The problem

A mirror must not open behind what it has shown, whatever disk it comes back with. The first rule took the word of the plant or of the
receivers, and the receivers' word included their spools and saved records. [Each fault found](what-live-means.md#opening) added a clause, until
`opening.cc` had 124 lines and nine reasons to stay closed, and one case was still left in the README as an exception: a mirror and all its
receivers back from old snapshots, in silence. The simulator had an excuse written in for it. On real processes that site opened 20 s back.

The exception could not be patched away. A power cut of the whole site and a restore of the whole site leave the same disks, apart from their age,
and nothing on them tells their age. So a disk may hold a mirror back, but must never let it open.

## Options

`pgdiode-sim --seeds 1-3000` at c497e2e, with the lines of `Opening::Obstacle` for a witness taken out. The old rule is 4d02dc4 with the same faults and
sampling patched in, and its excuse removed. The tolerated skew is 5 s in all of them, which is how long the plant takes to be a witness.

| Witnesses | Open while faults came | Seeds that went back |
|---|---|---|
| The old rule | 81.1% | 1 |
| The plant alone (kept as 2fca991) | 69.8% | 0 |
| The plant, or the receivers' memory | 75.3% | 0 |
| The plant, or this boot's memory | 76.6% | 0 |
| **All three** | **78.5%** | 0 |
| All three, with a receiver's saved record counted as its memory | 79.0% | 2 |

The plant alone is the least code. But a halted mirror can never catch up with the plant, so one restart would close it until a reseed, just when its last
good data is all that anyone has. The two memories win back three quarters of the loss. The rest is the price of the promise: after a power cut of the
whole site, a mirror waits for the plant.

An earlier trial had put the plant alone at 39% against 80%. Here most storms begin 6 s in, when the mirrors have opened, and that trial's began at once.
We did not run it again, so that is only the likely cause.

## Making memory exact

A witness is worthless if it trails what readers saw. The old records were sent ten times a second, and the rule made up for that by also
demanding all the WAL that the receivers held. That is where the clauses about holes came from, since a halted mirror cannot get what lies beyond one.

These were weighed on paper:

| For the receivers | Verdict |
|---|---|
| Give the standby only WAL that a receiver has acknowledged as shown | Exact, but it puts a round trip on every commit, and a long poll delays the acknowledgement |
| Each receiver remembers the furthest that it has served of each run | A mirror that is halted on a fork has fetched frames that it refused. Once they are evicted it could never prove that, and would stay closed |
| The mirror states its tip with every fetch, and the receiver keeps that and the end of its reply | Chosen. One thread fetches from each receiver, so a new statement accounts for the last reply. It costs about 45 bytes a request and no wait |

It takes all receivers, since any one may have been the only one that the mirror could reach. A reply that was asked for before the mirror began to
make statements is thrown away, or nobody would have noted it.

For the machine, a boot id saved in the data directory would not do: a snapshot taken earlier in the same boot has the same id. The record itself must be in
memory, so it is a file on tmpfs, written before the standby is given the WAL. That is one `pwrite` for each batch of frames. The service's `RuntimeDirectory` and
private `/tmp` are emptied at each restart, which is the very event that it must outlive, so it is in `/dev/shm`.

## What we got wrong

- We expected the simulator to catch a disk that is believed. It did in only 2 seeds of 3,000, because its faults restored each host to a different moment.
  It now has a fault that restores a whole site at once, in silence.
- It still does not catch a mirror that ignores what a receiver served after its last statement. The mirror fetches that again before its standby is
  ready, unless the receiver has lost it too. Only `opening_test.cc` holds that line.
- "Resumed after a gap" stopped running altogether when mirrors began to wait 5 s for the plant: the simulator's long outage came before any had opened.

## One lifecycle

The simulator ran a 586-line copy of the mirror's threads. It had drifted: it never wrote `pgdiode.origin` when it built, it took `reseed` during a first build
differently, and it shunned sources by other rules. The copy existed because building a database blocked a thread for as long as it took. `Seeder` now starts
a `Transfer` and polls it, and so everything above the `Machine` interface is the same code in both. A build that is no longer wanted can also be cancelled now.
