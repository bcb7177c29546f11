# From a receiver's socket to the standby

## The problem

At peak a receiver took five times the CPU that its work needs, and a mirror three times. Shorter frames were about to
make that worse. `perf` showed four causes: a write for each symbol, a copy and three look-ups by path for each WAL
record, Ed25519, and wake-ups.

Figures are thousandths of a core, from `/proc/PID/task/*/schedstat` over 12 s of
`scripts/bench-lag --case peak --bursts 0 --seconds 24 --mirrors 1`, with files in memory. The 8-core virtual machines
were about half as fast as the one that gave the limits, and 85% busy. Each change falls on one thread, so that thread's
time gives its own gain. Runs of one build differ by about 4%.

## What each change gains

| Change | Thread | Before | After |
|---|---|---|---|
| Records are views, and a file's entry is remembered (304854b) | Mirror, `standby-files` | 113–124 | 51–59 |
| The filter passes the frame's own bytes on, in one write (9d8e07a) | Mirror, `standby-wal` | 50–53 | 34–41 |
| The scanner takes a record within a page in one step (304854b) | The same | 57–61 | 50–53 |
| Symbols gather in memory (e3923ee), with fewer wake-ups for unneeded ones | Receiver, `open` | 112–122 | 97–101 |
| The same, with the long frames of 6020584 and ipsec-mb | | 137 | 95 |
| libsodium for Ed25519 (e6f70e3) | Receiver, `open` | 97–101 | 75–87 |
| | Mirror, `pull` | 240–243 | 231–239 |
| A reply's TLS records leave together (1c7b9b4) | `pull`, wake-ups a second | 1,230–1,270 | 1,020–1,270 |
| A receiver reads a mirror's next request when the frame comes (8d2e7cb) | Quiet `serve`, wake-ups | 184 | 130 |
| No pause after packets that come in batches (99ea68f) | Receiver, `drain` | 53–58 | 57–67 |
| No sleep of zero between fetches | Mirror, `pull` | 234–249 | 224–239 |
| | Its wake-ups; on a quiet link | 1,000–1,120; 137 | 700–770; 66 |
| Even steps through a batch, with a burst every 3 s at 30 MB/s | p99, ms | 241, 268, 326 | 276, 259, 323 |

The pause was 0.6 ms at peak, so dropping it should gain 0.3 ms, which these machines could not show. Even steps gained nothing that
could be measured, and stay because they are simpler. The sleep of zero was found only by recording the stack at each
`sched:sched_switch`: a wait whose deadline has passed still lasts the timer's slack. We had put those wake-ups down to a lock.

Against 6020584, in turn on one machine, on fresh seeds. The new build includes the same day's changes to the sender, the disk and replay,
and at peak it carried 5% to 10% more WAL, since it left the primary more CPU.

| | 6020584 | Now | Ratio | Aim |
|---|---|---|---|---|
| Receiver, with the sender's old 10 ms frames | 238, 230, 210 | 179, 164, 160 | 0.74 | 0.45: missed |
| Mirror, the same | 434, 412, 409 | 373, 371, 380 | 0.90 | 0.5: missed |
| Receiver, with prompt frames | 215, 213, 213 | 174, 168, 165 | 0.79 | 1 |
| Mirror, the same | 383, 402, 402 | 360, 378, 384 | 0.95 | 1 |
| Quiet receiver, wake-ups a second, with three mirrors | 364, 366, 360 | 281, 286, 284 | | 150: missed |
| Quiet mirror | 519, 503, 508 | 356, 365, 365 | | 150: missed |

The quiet runs were not in turn, and prompt frames here were only about 200 a second. With three mirrors the machine was overloaded: in
one pair a receiver took 225 at 22 MB/s before, and 219 at 29 MB/s after.

## One decoder, and why it runs three times

The proof, the filter and the tracer each had a loop around `RecordScanner`, and the last two each kept the WAL in a buffer,
to join every record from it. Now the scanner gives the whole record as a view, and copies only the one in a hundred that
straddles a page. On 96 MB of the load's WAL, in the cache, in core-seconds a GB:

| | Before | After |
|---|---|---|
| Finding the records | 0.11 | 0.045 |
| With the proof's CRC | 0.16 | 0.09 |
| The filter | 0.24 | 0.07 |
| The tracer | 1.10 | 0.37 |

We meant to find the records once, and hand a list on. But the three stand at different positions: the proof before a frame
is accepted, the filter where the standby asks, and the tracer at its redo point, on a thread that waits for disks. Each would
still need a scanner for WAL that is read again. And a walk now costs 0.002 core at peak, so a list was not built.

A tracer's `FileMemo` holds the address of a file's entry until the manifest saves or erases anything. A prefetch in the scanner gained
the tracer nothing. A stall in the tracer's profile was first blamed on a key of five words. It was the copy of an effect into its variant.

The four hooks that held WAL back are one list of guards. They are still asked in turn, since a guard that says yes has taken note of the piece.

## Fetching a frame once: built, and taken out

We took the three fetches for a large cost. They are not, because a duplicate is dropped before its signature is checked.
In f1473ad a receiver rests while others have brought a frame within 15 ms, and is asked again every 100 ms.

| Receivers asked | Mirror, `pull` | Its wake-ups | Receiver, `serve`, for each mirror | A wait of up to 15 ms if |
|---|---|---|---|---|
| 3 | 251 | 1,226 | 31 | Never |
| 2 | 240 | 1,057 | 26 | Two freeze at once, or their fibre has a burst |
| 1 | 228 | 764 | 20 | One does |

Only a timer or another receiver can tell that the chosen one has frozen, and a word from another costs the same wake-ups as the
frame. So 3% to 6% of a mirror's CPU would have cost the promise that losing receivers costs no wait. 414f7ee took it out.

## Opening every packet

Eight packets in nine are unneeded, and their headers say so. But the counts of loss, replays and bad seals rest on the seal, and
an unproven counter must not enter the replay window. With ipsec-mb all the opening is about 6% of a receiver, so it stays.

## What holds the rest

- **A receiver** is half kernel: a wake-up and a copy for each of the sender's batches, a hand-over for each frame, and fresh
  pages for the spool. Opening packets on the draining thread would save the hand-over, but a historian whose disk hangs must not stop the socket.
- **A mirror's** `pull` is two thirds of it. That is SHA-256, unpacking and the signature, which the format fixes, and three TLS streams.
- **A quiet link** keeps its pause of up to 10 ms. Without it p50 fell from 16.5 ms to 13.5, but the sender spreads its
  packets out, so `drain` woke 820 times a second in place of 96, and a receiver took twice the CPU.
- **A quiet mirror** wakes 60 times a second for three copies of 20 frames, 60 for catalogs, and 160 for checks that run every 40 or 50 ms on
  six threads. They are apart so that one which hangs silences no other. Only slower checks, and so later alarms, would reach 150.
