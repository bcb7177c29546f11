# WAL that rots before it is signed

## The problem

Four bytes of an archived segment were changed. `export --wal-dir`, `verify` and `import` all exited with 0, since a signature says only that
the plant side read those bytes. Each mirror took the frames into its branch. Its check of its files then failed on the record's CRC, and it
blamed its disk. A sound import no longer helped, because the branch held the rotten bytes and their digests.

## Where to check

| Option | Verdict |
|---|---|
| Run `pg_waldump` before an export | It needs the plant's programs, and leaves the live sender as it was |
| Join each record and take its CRC, as the manifest's tracer does | A copy of all WAL on the sender's critical path |
| A running CRC in `RecordScanner`, which the cutter already feeds | Chosen. One place serves the sender and exports, and nothing is copied |

On one 16 MB segment of 229,324 small inserts, the best of 30 scans took 0.32 s for each GB without the proof and 0.50 with it. At 50 MB/s that is
0.009 core more. Mirrors pay the whole 0.50, since they had no scanner at that place.

## What the first idea missed

- **Long records.** The cutter signed a record's first pages before it had seen the last. It now holds an unfinished record back, up to 32 MB.
  Of a longer one only the end is withheld, so no mirror replays it, but sound WAL then counts as a fork.
- **No CRC covers page headers or padding.** Rot there would harm no replay, or only stop it. But it changes the digest, and the live run then looks like a fork.
  So magic, flags, timeline and unused bytes are checked too. One flag, which says whether a backup was running, can be anything.
- **The tail after a segment switch** is most of an idle plant's archive. It should be zeros, but a crash can leave a recycled file's pages there, and
  PostgreSQL reads on. To demand zeros would stop a sender for good on sound WAL. Its own digests agree whatever the tail holds, so only `export`
  looks: a tail must be zeros unless it has an old page's header.
- **A record that a crash cut off** has no CRC to check. Nobody replays it.

## What was signed already

A mirror proves each frame before it joins the branch, and sets the whole run aside. It halts at the last sound frame as for any gap, stays open, and
takes a sound run from there. `import` reads an export twice, because a receiver takes nothing back. If the rot lies in an earlier frame of a record that spans
frames, the branch has taken that frame by then, and only a reseed helps.

The fake plant's CRCs had never been right, so the format fixtures hold WAL that `verify` now faults. Their test expects that one finding, and no other.
