# WAL that waits on the mirror

## The problem

Four known issues had one cause: a mirror stored only the WAL that continued its database, and at most 1 GB of that.

- A base copy was lost if the WAL that was written meanwhile filled the receivers. On a thin link a copy takes days, and the cure was a trip to the plant.
- A gap grew while an operator carried its WAL across, as full receivers evicted what lay beyond it.
- A mirror that was 1.7 GB behind could not prove a sibling's page to be of its history, and built a whole database for it.
- For the same reason, a new database that began in a later run of the sender waited for the old one to catch up.

## Options

Only the chosen ones were built.

| Option | Verdict |
|---|---|
| Open the new database's branch at the copy's first frame, and let it follow | It does nothing beyond a hole, where no digest can be checked. A later pass begins elsewhere, and a copy that is still on a disk has no first frame |
| Let receivers borrow room for that WAL | They cannot tell a mirror that builds from one that has been retired, and a mirror's disk is the one that is sized for two databases |
| Drop the bound of 1 GB for every database | A mirror replays all that it holds before it opens. An audit mirror that a report had held back for hours would stay closed for as long as that replay takes |
| **A spool of signed frames on the mirror, which a branch reads as if it were a receiver** | Chosen. It proves nothing, so it adds no rule to the prefix promise |
| **Lift the bound only for a database that is damaged or to be replaced** | Chosen. The mirror that was 1.7 GB behind now takes one page, and answers 5.6 s after its start |

When the spool is full, its oldest WAL goes. To stop instead would keep a copy's start for longer, but would lose everything at once when the receivers' WAL moved past its end.
Stopping only while a copy is being built would let that copy outlast the sum of this spool and the receivers', in place of the larger. It was not built: a mirror's disk is sized for two databases, so the receivers add little, and WAL that outgrows both has nowhere to stay.

## What was not obvious

- Receivers are the witnesses of what a mirror has shown, and note each reply. Frames from the mirror's own disk would have passed them by. So the fetch goes to a receiver all the same, and says how far the mirror will read by itself.
- The first version emptied the spool whenever it held nothing beyond the mirror's position. After a restart, a mirror does not know of its fork for a moment, and the plant's new history can lie below that position. Now only a live mirror empties it.
- Six of the simulator's pinned seeds lost their faults, since the new fetches shifted its draws. Separate dice for those fetches brought back three, but rot picks among the files that there are. So pinned seeds run as they did when they failed, with no room for waiting WAL.

## What is left

Archivers and the search for revocations read only the receivers and the database's own spool. They see waiting WAL once a database has taken it. [The vault reads it directly](a-vault-of-every-history.md#while-the-vault-waits).
