# A recorder without clocks

## The problem

The recorder decides which run continues which period by wall times and by patience. A review proposed to store each signed frame under its run, and to derive the periods with a pure function.
Two known losses would then go. A halted mirror's vault lost WAL though its disk had room, and an abandoned history has no period if a cut hides two forks, or if the plant is restored to a point beyond the vault's end.

## Options

The first two were not built. Their reasons come from reading.

| Option | Verdict |
|---|---|
| Derive all periods from frames that are stored by run | Snapshots, key records, expiry, `verify` and history all go by a period's directory and number. It is a new format with a migration, and there was no time to test that |
| When a branch has no period, end the last one, and continue it two numbers later | It stores the whole database again. `verify` would see a gap after the branch, and a rebuild, which tries the newest period first, would take the abandoned history |
| **Store by run only the WAL that no period takes, and refuse the times of a branch that has no period** | Chosen. `HeldWal` ends the first loss. `AbandonedRuns` turns the second from wrong rows into a refusal, once that WAL has crossed |

## Still open

Such a branch is still not restorable: see `tests/e2e/bugs/test_abandoned_history_that_comes_late.py`. If its WAL never crosses, nothing in the vault shows the fork.
`LateWal` and `HeldWal` run in tests that fail each write in turn. `VaultRecorder` needs a running mirror, so only end-to-end tests fail its writes.
