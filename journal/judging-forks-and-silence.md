# Judging forks and silence

The judge knew one history, and looked only at the answers that came. So `scripts/chaos` could not fork the plant, and a
mirror that gave no answer for two minutes, or a port that never gave one, broke no verdict.

## Which history a commit or a read belongs to

Three ways were weighed, and only the last was built:

| Way | Why not, or why |
|---|---|
| By time: a commit belongs to the plant that ran then, and a read to any history of which it is a prefix | No writer can run during two identical imports, so the two sides differ in nothing that was recorded. A clone has no writers at all |
| Ask each primary what it holds before it is destroyed | Its writers would have to stop first, so no commit would be in flight at the fork |
| A row that names the history, and each transaction's predecessor | The name is the one differing commit before the import. The predecessors chain each writer's commits, which settles unknown outcomes on a primary that is gone, but for the very last |

The row is changed while the server listens on another port. There no writer, load or sender reaches it, so the same SQL
writes the same WAL: in the first run both imports lay from 0/39F3C28 to 0/A843028. The first side's walsender is then let
run 2 ms at a time until 40 MB have gone out, so the fork does not depend on how fast the machine ships.

## The limits

All were set from the manual before any run, and none has been changed since. The excuses for a halt were later narrowed to the cause that each fault can have.

| Limit | From |
|---|---|
| 3 s without an answer | The promised lag |
| The time that a mirror may stay closed after its own fault | The allowance that lag already had |
| 5 s for a port | 1.9 s for HAProxy's checks, and the recorder's connect timeout |
| 5 s behind the freshest mirror | The strict port's age. It is measured against what that mirror showed 2 s earlier, since two mirrors that catch up after an outage can part by seconds faster than any check can see |

Excusing a closed mirror whenever the plant has a fault would have been simpler. But then a mirror that cannot reopen in
silence is never seen, so the excuse depends on what the mirror lost.

## What breaks on 4d02dc4

| Upheaval | Verdict | Seen |
|---|---|---|
| `restarts_in_silence` | answers | No answer for 30 s, where 15 were allowed |
| `fork`, `fork_with_sender` | freshest | New sessions 20 and 14 s back, during the blink |
| `fork_in_import_with_sender` | halts, honest time, resumes | All three mirrors went from one history into the other, `live` |
| `old_site` | never back, freshest | 515 reads in the past |
| `queue` | honest live, honest lag | `live` for 25 s on data 2.7 to 3.9 s old, with `lag_seconds` about 0.1 |
| `clone` | two plants | No node named it |
| `synchronous_failover` | halts, lag, resumes | All three mirrors halted on a fork |
| `pgdata_bits` without checksums, `pgdata_xact`, `pgdata_zeroed` | prefix | Altered values, a gap, and torn transactions |
| `frozen_postmaster` | honest health | `live`, with no new reader let in |
| Any | same meaning | The plant's custom setting was missing |

*ports answer* and *no false alarm* held there. The first breaks on a real server behind a dead port in `test_history_checker.py`,
and the second only on made-up records.

## What it found in the new code

A mirror whose postmaster was frozen said `halted` and named no position. That broke *halts* in seeds 33 and 51, and the mirror's reason was mended.
No run has shown a wrong row, a step back or a silence beyond its allowance.

## Wrong guesses

- A spliced mirror was expected to keep the old history's name for good. It showed the new one within a read or two, probably
  because the plant logged an image of that row's page. So the rule that caught it is the one against leaving a history with no reseed.
- Three bits flipped at random in the young tables changed no answer on 4d02dc4. Damage now waits for eight full pages, and one flip is aimed at a row's value.
- `pg_promote()` failed after 30 s on a standby that had been killed. Its own snapshot held up the replay that it was waiting for, so the lab uses `pg_ctl promote`.
