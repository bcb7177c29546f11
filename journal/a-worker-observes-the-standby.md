# A worker observes the standby

## The problem

An idle mirror sent its standby 48 statements a second, and logged in once a second. Under pgaudit those filled the log's limit, so readers' audit records were dropped.
While replay had a catalog locked the same statements waited, so a second implementation read process titles, `fdinfo` and `schedstat`.

## Options

Only the last was built, so the others have no numbers.

| Option | Judgement |
|---|---|
| Poll by SQL less often | The second implementation stays, and held WAL waits longer |
| A worker that publishes on a timer | It moves the polling. An audit mirror also needs a reading that is newer than its order for newcomers to wait |
| A worker that sleeps on a futex until it is asked | Each reading is newer than its request, and the mirror alone sets the pace |

The room for locks is computed from the two hashes' sizes, their peaks and the spare shared memory. That is a lower bound. Replay says so itself if it finds the table full.

## What it gains

One idle mirror with three receivers, on PostgreSQL 15. Old and new ran side by side for three periods of 20 s, on an overloaded machine, which inflates CPU time.

| | Before | After |
|---|---|---|
| Statements a second, in one trace of 10 s | 48 | 0.6 |
| Wake-ups a second, mirror | 328, 322, 299 | 217, 211, 199 |
| Wake-ups a second, standby | 168, 169, 166 | 118, 118, 120 |
| Percent of a core, mirror | 4.5, 4.4, 4.7 | 3.5, 3.4, 3.8 |
| Percent of a core, standby | 3.5, 3.6, 3.9 | 0.7, 0.8, 1.1 |

| Change | Wake-ups a second of its thread |
|---|---|
| The observation, and rounds of 250 ms while all is quiet | 66 to 10 |
| Trial logins after a change, or every 10 s | 9 to 2 |
| Notes saved when they change | 20 to 2 |
| The log's relay, and the saver of revocations | 15 to 1 |

That is far from a hundredth of a core. What remains is asking receivers for their catalogs (52 a second) and for frames (29), the lifecycle's two timers (40), the file checks (22),
and a `stat` of every time zone file each second.

## What failed

- The code did not shrink. The supervisor lost 313 lines and the extension gained 578, since SQL had done the filtering and PostgreSQL's views had hidden its versions.
- The gate still needs its way out for a locked catalog. The worker can end the right sessions, but cannot read what a held commit does to roles.
- PostgreSQL lists a process only once its client has spoken, so the gate still finds silent logins through `/proc`. It now leaves alone those with no TCP socket, such as exiting parallel workers.
- Waking the supervisor as WAL is sent made replay look stalled at each heartbeat, so the search for revocations began each second. It now takes two rounds to say so.
- The first count of idle statements left the plant's autovacuum on. One run counted 60 in 15 s, with the checks that follow a change to the catalogs.
- `recv`, `epoll_wait` and `kill` stay in the shim. They act inside a session or the startup process, and a restartpoint would keep the worker from answering.

## Lag at peak

`scripts/bench-lag` ran on seed 8702, alternately, on an idle machine of 32 cores. The new build, `c1b3e6a`, also has the page map and the cheaper sync.

| | p99, ms | p50, ms | IOPS |
|---|---|---|---|
| 0.4.0 | 287, 282, 285 | 10.9, 10.4, 10.4 | 4,323, 4,376, 4,427 |
| New | 295, 282, 286 | 11.9, 9.8, 9.9 | 3,253, 3,454, 3,490 |

The link's bursts set p99 in both. The new build wrote 5% more bytes.
