# A checker that knows only SQL

The promises are about what a reader sees, so the checker looks only there. It reads no LSN and no status page. A bug
that fools pgdiode's own idea of its position cannot fool it the same way.

## Knowing the order without the log

"A prefix" needs an order of commits, and SQL does not tell it. Three ways were weighed, and only the last was built:

| Way | Why not, or why |
|---|---|
| One counter row that every transaction updates | It gives a total order by making all writers queue, so no two commits ever overlap. Overlap is where a reorder would hide |
| Commit timestamps or LSNs | A timestamp is taken before the commit record is written, so it is not the log's order. An LSN trusts the thing under test |
| A row for each writer, and two rules | A commit that returned before another was sent comes first. And all snapshots, from all mirrors, must be nested. Prefixes of one log obey both, whatever order overlapping commits took |

A read returns counts and sums of random 32-bit values, not rows. So a read every 20 ms on three mirrors stays small:
93,000 events from eight minutes.

An unknown outcome is settled by the primary at the end. That needs the earlier transaction to be over before the same
writer's next one commits, which the lock on the writer's row ensures.

## Storms

At 200 faults in ten minutes, some fault is always being recovered from, so no commit is ever due and the lag promise
goes untested. Faults drawn with no constraint would also lose WAL for good, and the run would end at the first halt.
So faults come in storms that each spare something. In half of them one path stays sound, and 9,000 to 13,000 commits
a run are due. The judge says `untested` when a promise had no evidence: the short run in CI may have no due commit at all.

## A soak needs survivors

A process that is killed every minute cannot show a leak, so in a soak one node of each role is only ever frozen. That
hides what a sender's many runs cost the others, so `--survivors` can leave the sender out. The limits on growth were set
before any soak had run. They compare medians of thirds, because a base copy or a burst moves single samples by a third
or more. A leak of less than about 75 MB an hour would pass, so the report prints the figures as well as the verdict.

## What it found

| Seen | Cause |
|---|---|
| `live` on data 6.9 s old, in the first 24 faults | The state is a setting, and nothing expired it while `pgdiode mirror` was frozen |
| Two mirrors with empty disks never opened, after 75 faults. The same on the first replaced machine of nine | Flow control waited for replay, and replay waited for the copy's checkpoint record. On an idle plant that record is in the first piece sent, so it took a copy made under load |
| All three mirrors `live` on data 2.8 s old, for 0.2 s after the sender thawed | The sender dated the primary's messages by when it read them, and they had lain in the socket |
| `live` on data 2.72 and 2.52 s old, twice in a soak's 1,600 faults and in no run of 200 | The sender froze, and a mirror's supervisor about a second later. The watchdog counted from the last renewal, and not from the data's age. See [watching the standby](watching-the-standby.md) |

No run has shown a wrong row or a step back in time.

## A rare fault needs an aimed run

A clean soak after that last fix would prove little: at two hits an hour, one soak in seven misses the bug. So the pair
of faults was made on purpose, by giving `Chaos.run` 30 storms. In each, the sender froze, the fibre was cut or all
receivers froze, and each mirror's supervisor froze 0.5 to 2.4 s later. The plan and the judge were the same for both builds.

| Build | Episodes of false `live` | Oldest data called `live` |
|---|---|---|
| ab2201b, before the fix | 19 | 2.85 s |
| ff63951, after it | 0 | 2.27 s |

That run is not among the tests, because its verdict turns on 150 ms.

## The sender's memory in the soak

The soak of ff63951 failed *levels off*, and was not run again. The sender's thirds were 102, 110 and 132 MB, where 129 would
have passed. The soak of 3cb8407, before the sender had one arena and shared its packers' space, passed with 178, 194 and 202.

| Minutes | 5 to 10 | 15 to 20 | 25 to 30 | 35 to 40 | 45 to 50 | 55 to 60 |
|---|---|---|---|---|---|---|
| Least MB, ff63951 | 88 | 88 | 97 | 103 | 127 | 127 |
| Least MB, 3cb8407 | 164 | 175 | 180 | 183 | 187 | 189 |

The floor rose in one step, from 95 to 127 MB, during a base copy that fell among three freezes of 7 s. A later peak of 210 MB
did not raise it again. That would fit freed memory that a live allocation pins in the one arena, or working space that the
pool keeps from its busiest moment. Neither was measured. A longer soak that samples `mallinfo2()` would tell those from a leak.

## What the judge cannot see

- Random faults are survivable, so they test only that no mirror halts without cause. Real gaps and forks are [staged](judging-forks-and-silence.md).
- The chaos link damages, truncates and replays, but does not splice or forge. `test_forgery.py` does.
- The plant's disk and I/O are not in the record. The tests of the slot and of base copies hold those.

## Wrong guesses

- The judge at first accepted no halt after a freeze. But processes freeze one by one, and the mirror truthfully reported
  a stopped standby in between. That halt is now accepted, in those words only and for 3 s.
- A whole machine that wakes was expected to say `live` for a tick of 50 ms or more. In 16 freezes of 3.5 s with a reader
  in a tight loop, 7 showed the old state: for one read in six of them, and for 1.7 ms in the other. A setting cannot
  expire by itself, so the judge allows for that, and checks `pg_last_xact_replay_timestamp()` with no such allowance.
- On nine machines, the mirrors once stayed `stale` after the plant's power was cut, and the judge failed lag and resumes. The
  sender was not at fault: the lab's launcher had died on the proxy's counters, which the cut had left empty, before it
  started the sender. Started by hand 7 minutes later, it had every mirror live in 24 s. The launcher was mended and the
  same faults were made again.
- The tests first turned `fsync` off, to keep a busy disk from delaying commits. The sender refuses such a primary.

## The runs for 0.4.0

Each run was made once, beside other tests on one overloaded machine of 32 cores, with the lab in memory. No read was wrong, and no mirror went back. Only the first copies had a false alarm.

### Storms

`scripts/chaos --faults 50 --seed N`, with every upheaval, at `56f7c79`. Lag is that of the worst live mirror. Faults come so often that most commits are not due.

| Seed | PostgreSQL, and further options | Faults | Commits | Reads | p99 lag when due | Worst lag, faults included | Broken |
|---|---|---|---|---|---|---|---|
| 12003 | 14 | 169 | 20,672 | 37,162 | None was due | 45 s | **answers** |
| 12004 | 18, `--no-checksums` | 169 | 20,714 | 38,102 | 0.29 s | 38 s | |
| 12002 | 15, `--senders 2 --fibres 2` | 178 | 32,787 | 65,179 | 1.37 s | 35 s | |
| 7107 | 15, `--audit-mirrors 1` | 174 | 22,495 | 53,404 | 0.41 s | 48 s | |
| 9070 | 15, `--faults 10 --upheavals lost_wal --set sender.copy.patch_from_mb=1 --set sender.copy.every_hours=` | 18 | 1,645 | 3,172 | 0.35 s | 29 s | **answers** |

Both broken verdicts are one [known issue](../docs/limits.md#faults-that-cost-time-or-a-retry): a mirror gave no answer for 3.0 or 3.1 s as it was reseeded, where 3 s are allowed.
A mirror is closed while it switches databases or [applies a patch](../docs/failures.md#skip-the-gap-with-a-reseed), so a busier machine misses that limit more often.

### An hour's soak

`scripts/chaos --soak 60 --seed 12000`, at `e9cceb1`, had 1,500 faults, 154,132 commits and 318,669 reads. p99 lag was 0.30 s for due commits on the first mirror, and all 15 series levelled off.
It broke *freshest* in two of 25,708 sessions. [The cause](bugs/the-balancer-kept-a-frozen-mirror.md) is fixed, and the soak has not been repeated since.

### Twelve first copies

`scripts/chaos --first-copies 6` with seeds 31000 and 31006, at `293e402`, on a machine at a load of up to 200. No read was wrong, and no mirror found damage or was rebuilt.
Six broke *no false alarm* by [a warning](../docs/limits.md#faults-that-cost-time-or-a-retry): three that replay waits for a restartpoint, and three that a reader is refused in some databases until replay catches up. Those six were not followed to their end.

### Power cuts

The end-to-end tests cut the power of file systems on loop devices. 0.4.0 has not been run through power cuts [on separate machines](../docs/internals/promises.md#on-separate-machines), where a busy mirror can be too slow to reopen for *answers* and *lag*.
A start reads the WAL since the last restartpoint twice, to check the files and to replay it, at about 10 s for each GB. A mirror that is cut again before its next restartpoint begins at the same place.

### Not run

0.4.0 has not had storms at peak load (`--seed 7108 --wal-mb-s 50 --mirrors 2 --spool-mb 2048`, which rebuilds make marginal), a batch of 100 first copies, or the end-to-end tests under the sanitizers.
