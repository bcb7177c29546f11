# Rights after a fork

A mirror that is halted at a fork goes on answering, so that people can see what the plant has lost. It [ignored revocations](bugs/a-mirror-at-a-fork-ignored-revocations.md), because their positions seemed to have been replayed.

## Options

| Option | Why not |
|---|---|
| Admit nobody at a fork | Every reader would lose the mirror until its reseed, though their rights are unchanged |
| Read only the sender's reports | The sender cannot see a password, so every renewal would shut its role out |
| Name the new history by the sender's `forked_at` | A sender that is restored with its plant does not know of the fork |
| Compare another cluster by OIDs | `pg_upgrade` gives functions and schemas new ones, and a dump gives everything new ones |

## The design

The same `Lookout` reads the sender's latest run, which is the only thing known to be one history, and is told that nothing has been replayed. `ReplayedPart` is the only way to compare an entry with the standby's position, and it is empty for another history.
At a new run the old entries stay, with the lowest position, until reports replace them.

Another cluster's report is translated into the standby's OIDs by names. A password's version and the hash of a definition differ between clusters even if nothing has changed, so each entry remembers a digest of them from when it was first seen.
A change before that first report cannot be seen.

## Costs

- Reports have an entry with the hash of each role's name, and one that lists the databases. Mirrors of 0.6.0 ignore both.
- A halted mirror fetches the plant's new WAL from its receivers, as one at a gap does.
- A table that was made in the lost WAL stays open, so that it can be dumped. So does one that the plant dropped before the first report that the mirror read, since the two cannot be told apart.
- A renewal shuts its role out of a halted mirror if it is in another cluster, or once the sender or the mirror has restarted.

A gap that hides a fork is still treated as a gap. Its plant is beyond the mirror, so the reports count.
