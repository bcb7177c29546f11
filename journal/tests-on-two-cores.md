# The tests on two cores

## The problem

CI allows 90 minutes, on as few as 2 cores. Each step was timed on a busy 32-core virtual machine, the tests under `taskset` with 2
cores. The end-to-end figure is the sum of four runs that cover the suite between them.

| Step | CPU, s | Minutes on 2 cores |
|---|---|---|
| A clean build | 1,210 | 10, from its CPU time |
| `scripts/lint` | 4,890 | 41, from its CPU time |
| Unit tests | 230 | 4 |
| End-to-end tests | about 1,400 | 53 |

That is 108 minutes in a row.

## What was tried

clang-tidy 14 runs its matchers over every system header of every file. A file of `src/cli` parses in 4 s and is checked in 28 s, of which
12 s is `performance-unnecessary-value-param`.

| Option | Result |
|---|---|
| `-fdelayed-template-parsing` | 5 to 17% less on three files, and unused templates go unchecked |
| Huge pages for malloc | No gain, once system time is counted |
| clang-tidy 22, which skips system headers | The same matchers take 800 s for the whole tree. But its analyser took 34 s on one test file that 14 checks whole in 12 s, it cannot compile some comparisons with Debian's nlohmann-json, and it has 26 new findings |
| One translation unit for each directory | Not built: names in anonymous namespaces collide, and the analyser looks only at the main file |
| Two end-to-end tests at once | Not tried: it halves the CPU that a lab can count on |
| Lint at `nice 19` beside the tests | Chosen |

The first guess was that the end-to-end tests keep two cores busy. They use under half of one, since they wait for silences, timeouts and
repair. Beside the 60 tests in the subdirectories of `tests/e2e`, which all passed, lint had 1.5 of the 2 cores. So it needs 53 of
the tests' 57 minutes, and the whole comes to about 70. That was a sum. A whole run, in a minimal Debian 12 held to 2 cores, took 75 minutes with the
installing: 53 for the end-to-end tests, by which time lint had ended.

With 8 cores or more, lint still runs first, where it takes minutes and reports early. If lint outgrows the tests, clang-tidy 22 is the next step.

## At the release

Lint has now outgrown the tests. In a minimal Debian 12 on 2 cores of a busy machine, the 643 unit tests took 6 minutes and the 269 end-to-end tests 76,
and all had passed 104 minutes after the start. Lint was then little over half done, by its count of files. We gave it eight jobs for the rest, which took
6 minutes, so on 2 cores the whole would take about 130. That is beyond CI's 90 minutes, had it only 2 cores. With 32 it takes 15 to 20.
