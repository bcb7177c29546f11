# Lessons: tests and checkers

A failing test is first taken for a fault of the product. These are the times when the test was wrong, or when it passed and should not have.

## A test assumed that something had happened

**Cause.** It counted on a vacuum having removed a row, or on one step outlasting another. Under load neither held.

**Rule.** Wait for the state that the test needs, or force it by stopping a process. Leave the assertion as it is.

- [A test took a vacuum for granted](../bugs/a-test-took-a-vacuum-for-granted.md)
- [A test's vacuum met the sender's snapshot](../bugs/a-vacuum-met-the-senders-snapshot.md)
- [The test of GIN scans timed out under load](../bugs/the-test-of-gin-scans-timed-out-under-load.md)
- [Three races in tests](../bugs/three-races-in-tests.md)

## A checker knew more than any node could

**Cause.** The simulator judged a node by the world as it was at the end, or by WAL of another history.

**Rule.** Judge a node by what it could have heard at that moment, and look at the product before excusing it.

- [The simulator judged a halt by a later disk](../bugs/the-simulator-judged-a-halt-by-a-later-disk.md)
- [The simulator judged a gap too late](../bugs/simulator-judged-a-gap-too-late.md)
- [The simulator offered another history's WAL](../bugs/the-simulator-offered-another-historys-wal.md)
- [The simulator took a repeated import for the mirror's own](../bugs/the-simulator-took-a-repeated-import-for-the-mirrors.md)

## A check had quietly stopped checking

**Cause.** Tests were loosened along with a fix, or were not built by CI, or replaced the very values that were wrong.

**Rule.** Have somebody else read each changed test. Run the examples and the manual's commands as they are written.

- [Checks that had become less strict](../bugs/checks-that-had-become-less-strict.md)
- [The fuzzers did not build](../bugs/the-fuzzers-did-not-build.md)
- [The examples did not fit together](../bugs/the-examples-did-not-fit-together.md)
- ["Ago" counted by the sender's clock](../bugs/ago-counted-by-the-senders-clock.md)
- [`disclose` understated the sender's writes](../bugs/disclose-understated-the-writes.md)
