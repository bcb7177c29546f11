# Symbols wait on disk

## The problem

After an outage, dozens of segments are each partly collected, at 17 MB apiece. Beyond the loss budget, one may have to
wait hours for its next visit. A receiver must do that within a few hundred megabytes, and never keep its socket waiting.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| A decoder in memory for each range, in a bounded pool | Eviction throws away exactly the slow progress that heavy loss depends on |
| The same, spilling to disk | Two paths, and the rare one matters most |
| **Every symbol goes to a file at once** | Chosen |

A source symbol is written to its place in the sparse segment file, and a repair symbol is appended to a scratch file.
Memory holds 16 bytes for each. The page cache does the rest. Both codes share one rule: when a range has as many
repair symbols as holes, read it, solve it, and store each frame whose signature holds. A range that fails its signatures
loses its unsigned symbols, and so becomes a hole again.

We feared the cost of a write for each packet. At 54 MB/s of WAL on a nearly full 800 Mbit/s link, a receiver serving
three mirrors took 0.35 core and 86 MB (commit 333ce5e, `scripts/bench-lag`, files in memory), so writes were never batched.
Later, live frames came to [gather in memory](the-corporate-path.md) first, and go to these files only if they have to wait.

## What went wrong

An independent review found that unsigned input could do lasting harm, though never store a frame:

- A range that cut through a stored frame looked like rot. The rescan that followed emptied the index while it ran, and
  was repeated every second. A rescan now changes nothing unless something is really lost.
- One symbol far into a sparse file was charged 16 MB of quota, and so could evict real WAL.
- Repair for a segment that had been evicted was never freed.

Tests on real disks found three more:

- **Evicting a tenth on every tick while the disk is full** destroyed the only base copy within a second of somebody
  else's mistake, and marked the live segment as never to be collected again. A full disk is now borne for 10 s first, and
  what it costs may come back.
- **Trimming four times a second** passed a 64 MB quota by 3 MB. Writers now evict before they would pass it.
- **The kernel's drop counter** counts up to 64 joined datagrams as one, so a paused receiver on a perfect link reported
  52,908 packets of link loss. The gap in the sender's counter that follows an overflow is now booked to the socket.
