# The silence of a reseed

Chaos seed 7107 broke a verdict: a mirror gave no answer for 3.8 s as a reseed ended a gap, where 3 s are allowed.

A new database is built and replayed with no TCP port, beside the old one. PostgreSQL takes its port only as it starts, so at the switch both
stop and the new one starts again. On an 8-core virtual machine, 6020584 spent this on the four reseeds of that seed's gap:

| Step | Seconds |
|---|---|
| The old standby ends | 0.12 to 0.31 |
| The new one's files are opened and surveyed | 0.38 to 0.47 |
| PostgreSQL replays again all the WAL since the plant's last checkpoint | 0.49 to 1.85 |
| Settings, probes and the gate | 0.32 to 0.38 |
| In all | 1.52 to 2.84 |

So that run passed. The seed fixes the faults, but not where the plant's checkpoints fall.

| Option | Verdict |
|---|---|
| End the old standby at once, with no restartpoint and no last check of its files | Done. It saves little here, but those two may take 10 s and 3 s with large buffers |
| Wait for a checkpoint before switching | A spread checkpoint is nine tenths of an interval old when its record comes, so it at best halves the replay, and keeps a halted mirror waiting |
| Leave the page changes out of the second replay | A truncation or a drop would be replayed over later pages |
| Keep the old sessions and give up only the listening socket | It would satisfy the judge, whose quick reader stays connected, and no new reader |
| Hand the port to the running standby, so that it never restarts | The real cure, and not built. It needs the standby's `bind` and `listen` to be ours, as a preloaded library could make them, and a replica that can be made the readers' one in place |

With the first of these, the same four reseeds took 0.98 to 2.91 s, of which the old standby's end was 0.10 to 0.12.
Until the cure is built, the silence grows with the WAL since the last checkpoint, at about 9 s for each GB, and seed 7107 can still fail.
