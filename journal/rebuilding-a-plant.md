# Rebuilding a plant

## The problem

A rebuilt primary must continue the WAL that mirrors hold, byte for byte, or they halt at a fork. A prototype showed three ways to fail: archive recovery overwrites an unfinished last record,
a checkpoint before the sender starts removes the WAL that joins the two, and a sender with no ledger always sends a whole copy.

## Telling the new sender

| Option | Outcome |
|---|---|
| The restore writes the sender's ledger | Not built. The restore runs as PostgreSQL's user and the ledger is the sender's, often on another machine. It would need one more file to carry, or root |
| A mark that only says "owe no copy" | Not built. A new sender reads back one segment from a promotion. If the fire came inside a long record, that segment has no commit, and mirrors cannot prove the joint |
| **The ledger's essentials as a comment in the timeline's history file** | Kept. Every sender already reads that file. PostgreSQL ignores comments there |

The first guard that we thought of was "the slot is not one that a sender placed". That is wrong: a spare sender that is added a year later has a new slot too, would take the handover, and would report a gap.
So the slot must also lie before the promotion, which only the restore's does.

## Crash recovery across timelines

Crash recovery follows only the timeline in `pg_control`, and a plant may have failed over since its last copy. One option was to run a standby to the end of the WAL, stop it, and start again without `standby.signal`.
That needs a socket, a login and polling, only to make PostgreSQL store one field. The restore writes that field itself.

## What is not built

A patch cannot be applied, since it needs a database that has been replayed to the gap. The sender follows a patch with a whole copy, so the window is as long as that takes.
