# Labs that start faster

**Problem.** The end-to-end tests cost about 20,000 CPU seconds, which is ten minutes of 32 cores before any waiting. Nearly every case builds a lab.

## Where a start went

One small lab on PostgreSQL 15 took about 4.5 CPU seconds to open its mirror.

| Step | CPU seconds | Wall seconds |
|---|---|---|
| `initdb` and the roles | 0.6 | 1.0 |
| The sender's survey of 600 time zones, on the plant | 1.4 | 1.5 to 5.4 |
| The first copy, and the standby's start | 1.9 | 3.3 |
| Python, and the end | 0.5 | 0.4 |

An idle lab then costs 0.17 CPU seconds a second. Under `perf`, the rest was flat: page faults were 14% of all time, and no function of ours was above 2.2%.

## What each change gained

The sample is 20 cases drawn at random from those that make a lab, take under 20 s and need neither a cold start nor a disk. The five variants ran
at the same time, two cases at once, three times over, with the same programs. Other work kept the 32 cores at a load of about 65, which
lengthens every wall time. Figures are means for one case, and include making the templates once for 20 cases.

| Variant | CPU seconds | Wall seconds |
|---|---|---|
| Before | 10.7, 10.4, 10.6 | 16.2, 14.5, 16.3 |
| A cheaper teardown | 10.3, 9.8, 9.9 | 15.5, 13.7, 15.2 |
| The teardown and templates | 8.6, 8.1, 8.3 | 14.1, 12.3, 13.9 |
| The teardown and a tmpfs | 9.6, 9.1, 8.7 | 13.4, 12.0, 12.2 |
| All three | 7.9, 7.5, 7.3 | 12.0, 10.7, 10.8 |

- **Teardown** read all of `/proc` three times for each node, waited for `init`, and moved the lab's files before deleting them. Here that move crossed file systems, so it gains less where they are one.
- **Templates** hold `initdb`'s output and the survey of time zones. They gain 1.7 CPU seconds here, and 2.0 once they are made.
- **A tmpfs** gains 0.9 CPU seconds and 2.3 s. It is mounted for each worker. `/dev/shm` was the first choice and was wrong: a standby's sandbox allows all of it, so every test would have passed whatever the sandbox forbade.

Smaller changes were not timed on the sample:

| Change | Gain |
|---|---|
| `compare` uses one session for all tables | A case with 1,000 tables spent 19 CPU seconds in Python, on logins |
| Forged packets are sent 32 at a time | One case fell from 105 s and 79 CPU seconds to 28 s and 15 |
| A mirror's digest of a zone skips the steps in which no period begins | That search was 2.2% of the profile |
| A small primary has 8 MB of `wal_buffers`, not 64 | Zeroing shared memory was 3.3% of the profile, most of it these |

With the first three changes, all 1,006 cases that run on PostgreSQL 15 cost 9,800 CPU seconds, at a load of 40 to 95. The 216 in `postgres/` cost about 2,400 again for each further version.

## What was not done

**A template of a whole stopped lab** had been measured at 2.3 CPU seconds and 3.1 s for a start. The lesser template takes 2.7 and 3.7.
For that difference every sender would begin with two runs, every mirror would have restarted, all labs would share keys, and `prepare` could not run before the first copy.

**Sharing a running lab** saves one start for each further case. Once the tests of the guards were gone, about 30 further cases of parametrized tests injected no fault, judging by their names, which is under 1% of the total.
They are spread over all the workers, so few would meet the same lab. Keeping a lab in each worker instead costs 90 CPU seconds of idling in nine minutes, for each worker.

**A cheaper query for the survey.** A window function looked like a third of its cost. Asking for each offset twice took 1.30, 1.05 and 1.05 s, an array 1.11, 0.94 and 1.25, and the query as it is 1.70, 1.21 and 1.08. That is within the noise.

**Most long sleeps** turned out to be the check itself: a window in which something must not happen. They cost little CPU, and CPU is what limits the run.

## What the faster labs exposed

`test_a_reseed_can_be_cancelled` failed once. It meant to cancel a build from a slow copy, but the sender had repaired the first copy into the emptied receiver,
and in memory a build from that takes half a second. Its sender now loses its spool too. The repaired test then passed too quickly: for a moment after `reseed`, the status shows the last build's figures, and the test took those for the new one's.

`test_a_patch_that_holds_the_page_shows_a_lone_mirror_that_it_is_wrong` passed once and then failed in each of 12 runs. It orders a restartpoint so that the mirror compares the patch, but the mirror had begun its new database by then,
and the order arrived between two standbys. The order may now fail. The verdict, which needs the wrong page to be named and the right answer to follow, is the same.

## One vacuum

The sender can defeat a test's vacuum in two ways. Its snapshots keep dead rows. Its heartbeat is an asynchronous commit, and `SetHintBits` sets nothing while one is unflushed among the same 32 transactions in `pg_xact`, so no page becomes all-visible.
Tests had five ways round those. `Primary.wait_for_snapshots` now uses up 32 transaction ids, waits for older snapshots, and flushes the WAL, and `Primary.vacuum` calls it. The lab's test of it fails without the first step, and without the last.
