# Check before first use, or stay closed

**The problem.** In four places a mirror served data first and checked it later. Each had been [listed as what was left](bugs/pages-that-the-ledger-lacked.md), and each gave a wrong answer in a test, or an open mirror with no checks.

## Old segments of `pg_multixact` and `pg_commit_ts`

They were read in the background after each start, at 8 s for each GB. A commit time that was changed meanwhile was served.

| Option | Verdict |
|---|---|
| Stay closed until all are read | Minutes at each start of an old plant's mirrors |
| A hash of each page in the manifest | A new format. We had wrongly thought it the only cure |
| The standby asks the mirror, and waits | A frozen mirror would hold up readers and replay |
| **The standby checks the segment's CRC at its first open** | Chosen. A segment has only 256 kB, and the manifest has that CRC already. No start reads the old segments any more |

The library in the standby links with nothing but the C library, so it has a second, table-driven CRC-32C. What a first open costs was not measured.

## A start whose checks fail

Readers used to come in after the first round of checks, even one that failed, so that an unreadable file would not close a mirror that could serve. But such a mirror served unchecked pages for as long as the fault lasted.
They now wait until the ledger is complete. A full disk fails the round too, but only as it saves its notes. So the ledger is filled before that, and a full disk closes nothing.
With no ledger at all, as under a low `ulimit -v`, the standby does not start. That also removed the code for running without one.

## A database from a sibling

Only a first build was compared with the plant's copy before it opened. One that a reseed put in service was not.

| Option | Verdict |
|---|---|
| Compare it after the switch, closed | A reseed is meant to cost no outage, and this one would last for a reading of the whole database |
| A second set of disputes for the staged database | Twice the state, for a difference that is rare |
| **Compare it while the old one serves, and again after the switch only if it differs** | Chosen. A file marks the database until it has passed, so a restart cannot skip the comparison |

Two kinds of page were also left out. On a plant without checksums, a vacuum moves a page's LSN on the mirrors alone. Such pages were never compared with a copy that is older than the database, for fear of a database that was made again in between.
But the sibling's manifest names every such database, so they are compared now. And a digest of a resumed copy that differed was ignored until the files had passed the copy's end. The database now waits for that restartpoint.

## A mirror with no sibling

Its only witness is the plant's next copy, and a quiet plant might send none for years.

| Option | Verdict |
|---|---|
| Warn unless `copy.every_hours` is set | Every such site would warn from its first day, and no page would be proven by it |
| Send patches on a schedule | The link would carry little, but the plant is read in full all the same, and a differing digest puts a whole MiB in doubt |
| A copy every 7 days | The sender cannot know whether mirrors have siblings, so all sites would pay. By arithmetic, 1 TB that packs fourfold takes a third of a 10 Mbit/s link |
| **A copy at least every 30 days, and a warning after 75 without a proof** | Chosen. It takes 8% of that link. One lost copy raises no alarm |

## `Ratchet` is gone

It restarted the standby when a small file went back to an older state. The ledger, which came later, refuses those pages as they are read, with the same restart.
Without it, a file that goes back and is not read before the next restartpoint may cost a rebuild in place of a restart.
