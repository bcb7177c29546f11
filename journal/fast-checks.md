# Checks that fit in 15 minutes

## The problem

`.ci/run` took 38 to 41 minutes on 32 cores. Fifteen minutes are 28,800 CPU seconds, and it needed about 38,000: 3,600 to build,
13,500 for clang-tidy, 1,000 for the unit tests and 20,000 for the end-to-end tests. Its stages also ran one after another, the last with
16 workers. This page covers all but the cost of a lab.

The figures are CPU seconds on samples of files. The machine had 32 cores and a load of 20 to 90, so single files vary by a fifth or more.

## Lint

On 16 files, each run through every variant in turn:

| Variant | CPU s | Result |
|---|---|---|
| clang-tidy 14, as before | 333 | |
| Matchers with 22, and the analyser with 14 | 51 + 142 | Parses each file twice |
| The same, with a precompiled header for the analyser | 51 + 228 | Slower than none |
| Everything with 22 | 151 | Chosen |

All but the first had huge pages for `malloc`. By themselves those took 14's analyser from 82 to 72 s on seven files.
Scaled by the sample, the tree takes 6,100 s in place of 13,500. A run over 336 of its 645 files took 3,790 s, which gives 7,300.

**The aim of 4,000 s was missed, and the guess behind it was wrong.** We thought that most of the time went on the same third-party headers.
That holds for 14's matchers, and 22 ends it. What is left is the analyser: about 100 of the 151 s, against 40 for parsing. Its time goes on functions that
use up its budget of nodes, at 2 to 3 s each, and its profile is flat. A smaller budget would check less, so it stays.
For the same reason we did not try a directory as one unit. It saves only parsing, and the analyser looks at the main file alone.

**22 is stricter under the same names.** It failed 47 of those 336 files: for wider versions of six checks, for a deprecation inside libstdc++ 12, and for
comparisons with Debian's nlohmann-json that it cannot compile. We began to suppress and fix these, and gave up, since the two versions would go on to disagree
on new code. Now 14 decides. It runs only the checks that 22 reported, or all of them if 22 ended early or the analyser spoke. That costs a second parse of one file in seven.
What 14 would find and 22 does not is still lost. Planted faults were all caught: a matcher's in a source file, a header and a test, and the analyser's in a source file and a test.

**Passes are remembered** by the content of the file and its headers. A file that took over 10 s takes 0.5 s the second time. A cold run gains nothing.

## The build

On 14 files, through an empty ccache. The two rounds differ in load, so each has its own base.

| Variant | Against the base |
|---|---|
| Precompiled headers alone | 8% less |
| Huge pages, rarer garbage collection and ccache's depend mode, with no precompiled headers | 9% less |
| Precompiled headers, huge pages and rarer garbage collection (chosen) | 15% less |
| The same in ccache's depend mode, which loses hits after a change to a comment | 17% less |

Without ccache, eight other files had promised 37%. But ccache preprocesses each file once more and hashes the precompiled header, and most of
the time is optimisation, which no header saves. On 32 cores the gain is some 20 s. It is kept for machines of two cores, where it is minutes.
A second checkout still hits the cache, precompiled header included. Lint strips the header from its commands, and caught a planted missing `#include` that g++ let pass.

`.ci/run` installs PostgreSQL from conda-forge beside Debian's libraries, and the tests' own tools beside the build.

## The pool

CTest's tests became pytest items, so one scheduler sees all tests. xdist's own hands each worker a quarter of its share at the start, in the order of the files,
so a long test can wait behind others while cores idle. Ours hands out one at a time, longest first. The unit tests are short, and fill the end.

**`nice` did nothing for lint.** Linux shares the processors out by session where autogroups are on, and each of PostgreSQL's processes is a session. So lint now has a session of
its own, with the lowest weight and `SCHED_IDLE`. Each worker has a session too, or all 32 together would weigh as much as one backend.

Timed tests get cores by affinity, which needs no privilege. Real-time priority was not tried: a test that spins would stop the machine.

`scripts/test --full` does not pass pytest's `--full`, since a real plant's sizes need gigabytes for each lab and up to ten minutes for one case.
Long cases that do not depend on the version run on one. Running all of them on five would take most of the 40 minutes by itself, by a guess of 100 s each.

The 59 timed cases kept four workers busy for 1,307 s, so they end well before the rest. All passed on their eight cores at a load of about 70.
The pool's gain by itself has not been measured.

## Whole runs

Each was of a clean clone, with PostgreSQL 14 to 18, on 32 cores.

| Run | Other load | Build | Tests | Lint | In all | Result |
|---|---|---|---|---|---|---|
| `71b03fe`, warm ccache | Heavy: a load average of up to 140 | 158 CPU s | 17,201 | 8,955 | 25 minutes | One race in a lab's set-up, since fixed |
| `64487bf`, `--full`, warm caches | Heavy: up to 200 | 556 | 28,985 | 6,148 | 28 minutes | Nine failures: see below |
| `5a95f9b`, empty caches | Some, for its first 6 minutes | 2,964 | 19,214 | 9,663 | 19 minutes | Passed |

**The aim of 15 minutes is missed.** The run is bound by the processors: 32,000 CPU seconds are 16.6 minutes of 32 cores, and a third of them are in the kernel.
The samples had promised 7,300 s for lint, and it takes 9,700 on a full machine. The unit tests now run on five versions, and keep workers busy for 7,600 s.
Labs are not shared between cases, since about 30 cases qualified. What is left to try is the analyser's time, a server that the unit tests share, and the cost of starting processes.

`--full` found three things. Six cases showed [a loss of WAL](small-spools.md#a-regression-that-only-the-long-tests-found) that a fix had brought, and two a race in a test. Both are fixed.
`test_backlogs_of_many_historians_fit_in_512_mb[many]` gave up after 600 s of waiting for its first copies. A sender for many historians is slow to start on a full machine, and that is open.

## Where a directory's time goes

A lab's daemons outlive the test that started them, so `getrusage` in a worker misses most of a test's cost. Adding up the live processes at a lab's end would miss each node that the test has killed, and a cgroup for each worker needs privilege.
So a worker marks what it starts by its limit on file locks, which Linux ignores, and the process that reaps the orphans reads that mark.

The pool takes its number of workers from the memory that is free at its start. A run that shared the machine with eight other builds and their labs ran out of memory, and none of its results could be used. Give a whole run the machine.

## A third round

The run had grown to 28.6 minutes, with about 28,200 CPU seconds of tests and 12,000 of build and lint. That is only 21 minutes of 32 cores, so we were wrong to call it bound by the processors alone.
A test uses about 0.6 of a core, and the 32 workers were the other limit.

No whole run has confirmed the last column, which scales a sample. The machine had a load of 40 to 90.

| Change | Sample | For a whole run |
|---|---|---|
| Cases of `tests/e2e/postgres` take turns among three versions, unless they are marked | 920 cases became 530. By their listed durations, that is 45% less | About 4,300 CPU s, and 6,800 s of workers' time |
| Long waits for replay log in less often, and the superuser and the sender have one iteration of SCRAM | 40 random cases, side by side, once: 363 CPU s became 337. The two were not timed apart | About 1,400 |
| Without `--full`, the analyser leaves out the code of tests | 24 random files: 47 of 166 CPU s | About 2,000 |
| clang-tidy 14 is asked about each of 22's findings once | Of 449 files, 101 were read twice, and 72 of those included one of two headers with such a finding. Not timed | About 1,000, at a guess of 6 s a reading |
| 36 workers, which share all cores once the timed tests are done | Not timed | No CPU time, and up to a ninth of the tests' wall time |

**The analyser's row checks less in a usual run.** Each other row checks the same cases, though most on fewer versions.

**The profile of a lab is still flat.** Of those 40 cases, PostgreSQL took 42%, Python 13%, and no thread of ours over 5%. The kernel's share was 37%. They started 7,300 of PostgreSQL's processes, and Python alone
tried 5,800 logins, most of them while polling. We had suspected the survey of time zones, but templates already spare most labs that.

| Left alone | Why |
|---|---|
| The build | Its 4,500 s are two and a half minutes. Only two files are compiled twice, and the second round had found little in the tests' flags |
| `standby_test` on fewer versions | It takes 200 CPU s for each, and is most of what runs on 16 and 17 |
| One session for a wait, in place of repeated logins | A session that stays open changes what a mirror has to end |
| Sharing more labs | No case of the 86 that run on several versions takes over 25 CPU s, and a lab's start is about 3 |

## Two cores

`scripts/test --quick` passed its 1,315 tests in 924 CPU s, and a cold build took 3,230, both on the overloaded machine. That makes 35 minutes on two cores, against an aim of 30.
Cores that are not shared should be faster, but it has not been timed on such a machine. It now builds no fuzz targets or benchmarks, which were 6% of a build's time.
With the 2,940 CPU s of the last cold build, and 851 for its 1,370 tests, that makes 30 minutes.

## A second round

The aim was 10,000 CPU seconds less. **It was missed: the samples promise about 3,500.** No whole run has confirmed that.
Pairs ran side by side at a load of 20 to 90, unless a row says otherwise. The last column scales each sample to the tree.

| Change | Sample | CPU s before | After | For a whole run |
|---|---|---|---|---|
| Assertions without printers, for clang-tidy | Six small test files, not side by side | 84 | 39 | About 1,800 |
| | Four large ones | 338 | 227 | |
| Opaque logging, and no `consteval` format check, for clang-tidy | Seven product files | 91 | 82 | About 400 |
| Three redundant initializers and a deprecation in libstdc++, which each caused a second reading by 14 | Not timed. They were in about half of the 101 files that were read twice | | | About 250 |
| Templates of `initdb` for unit tests, with a tmpfs for further versions | 66 tests of the standby, which took 237 s and then 123 | 132 | 79 | About 800 |
| `setpriv` in place of Python's `fork` | `clone`, `execve` and Python's page faults in profiles of 32 cases, not side by side | 7.7 | About 1.5 | About 250 |
| No halving in a zone's step that has one change | Not timed. The search was 2.0 s in a profile of 32 cases | | | About 100 |

The first round blamed the analyser's budget, and took its flat profile for the end of the matter. But in tests the budget went on GoogleTest: each assertion forks the
paths several times. `standby_test.cc` gained nothing, probably because its fixture's functions return GoogleTest's results themselves.
The templates and the tmpfs were not timed apart. On the disk, a part of the cost was ext4 passing over inodes that had lately been deleted.

| Tried and left | Result |
|---|---|
| `c++-stdlib-inlining=false` | 237 to 187 s on 24 files, but it checks less, and reported a leak that it does not with inlining |
| Without the analyser's checks for Apple, Fuchsia, WebKit, MPI and nullability | 26.9 to 23.5 s on three files. Every check was to stay |
| Other values of `graph-trim-interval` | No gain |
| Tests compiled with `-O1` or `-Og` | 52 s to 44 or 43 on 11 files, and inline product code would be tested as it is not shipped |
| `-g0`, and `-O0` | No gain. `-O0` loses the precompiled header |
| Huge pages on the labs' tmpfs | 333 to 329 s on 24 cases, which is noise |
| One version for unit tests that start no server | They take 20 ms each |
| The time zones' template for a second historian | Its `owner` file names the first |
| One iteration of SCRAM for the lab's roles | 347 to 333 s on 24 cases, together with `setpriv` and further templates. JDBC fails to log in, and it shows the race below |

With cheap logins, `test_files_that_are_removed_from_dev_shm_heal` failed 3 runs of 16, and without them none of 32. The prober reports a fault after 250 ms, and the
look for lost shared memory comes once a second, so a mirror can say `halted` just before the restart that heals it.

**What is left in the end-to-end tests is mostly real work.** Of 24 random cases, five took 60% of the time, and those move much WAL or build databases again. Their profile is flat.
`perf record` at 100 Hz saw only 40% of the time that `getrusage` reported, probably because most backends end before their first sample. At 1,000 Hz it saw 90%.
