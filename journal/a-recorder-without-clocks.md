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

## Branches

That left the abandoned history refused, and not restorable. The smallest form of the rule that ends this keeps the periods as they are, and adds *branches* beside them: periods with only WAL, named apart, so that nothing which goes by the order sees them.
`UnplacedWal()` is the pure part. It takes from a run's stretches all that a period has of that run. The digests then say which of the rest a period has in other frames, and which leaves one. A reader joins a branch to its stem by a shared commit, as it joins any two periods, so no file records the tree.

A seeded test with two to four hidden forks, whose runs come in any order, found two mistakes in the first version.

| What happened | The cure |
|---|---|
| A branch that led up to a later period was joined to that one, lost its first moments, and was stored again without end | A branch takes the stem that shares its earliest commit. It may leave a period only where a restore can join the two |
| Two branches had one commit and different records after it, so that commit's time was ambiguous | Meanings are compared again once each is cut back to its last transaction |

WAL that joins nothing yet is not stored, and stays on the receivers. It restores no moment, and after every ordinary gap it would take room for nothing.

## The wrong rows meanwhile

Until the abandoned WAL crosses, a plant that was restored together with its sender sends exactly what one does whose power was cut. So one of the two must be treated wrongly.

| Option | Verdict |
|---|---|
| Refuse every time at which the sender was down | It would cost the moments of each upgrade of the sender |
| Go by the beacon's `forked_at` | A sender that is restored with its plant knows of no fork |
| Trust the sender's first look, as its inventory dates it | A sender that finds a fork begins a new run, and keeps the date from the abandoned history |
| **Refuse the times between the commits around a restart that no run watched** | Chosen. It reads only what old vaults have too |

**The cost** is availability. After a power cut of both the primary and the sender, the times from the last beacon or commit to the next one are refused, and the refusal names the position with those rows. History takes a day that ends in such an outage from the plant's return.
The checker of faults had required every such moment. It now accepts this one refusal if the primary's fault overlaps another, and judges the named position's rows in its place.

## Still open

A machine that is rolled back with its memory writes no restart, so its abandoned times are refused only once their WAL has crossed.
`LateWal`, `BranchRecorder` and `HeldWal` run in tests that fail each write in turn. `VaultRecorder` still goes by clocks and needs a running mirror, so only end-to-end tests fail its writes.
