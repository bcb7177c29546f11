# A crash with a million hot leaves

[The manual](../docs/internals/waypoints.md#on-disk) has the design. **The target of 60 s is still missed.**

## The problem

In 0.6.0 such a crash took 129 to 260 s until the mirror was current, and 0.5.1 took about 120. A journal's images could be unpacked only in batches of 128, in no order.
So [a start made passes over stripes](release-0.6.0-on-separate-machines.md#2-a-million-leaves-took-a-request-each). Each pass unpacked the whole journal on one core while the disk waited, and then waited for the disk.

## Method

One virtual machine of 32 cores ran nothing but the lab, with PostgreSQL 15.20. The plant's files were in memory. The mirror had 8 cores and 12 GB of buffers, and another process took all of the machine's memory but 20 GB before the crash.
Its disk was a model of the capped one: ext4 on a loop device, whose requests a FUSE server answered from memory, at 250 MiB/s and 3,000 a second each way, in one queue that it released every 100 ms.

An index of 7.7 GB had 16 rows to a leaf, each with 64 random bytes. Six sessions inserted 300,000 random keys a second, which is 41 MB/s of WAL. The startup process was killed two minutes after the plant's checkpoint.
The mirror counted as current once it showed a commit under a second old. An index scan of a range then gave the plant's count and sum.

## Options

| Option | Verdict |
|---|---|
| The passes, unpacked on several cores | Computed: 46 s, since a pass cannot be written while the last is synced, and 100 core-seconds |
| Unpack once, and sort in memory | 8 GB of memory, or 1.4 GB if packed again |
| Sort late images as they are taken | It keeps the format, but does nothing for the images that replay takes itself, which are half of them at a lower rate |
| Load the images into the buffers, and write none | It would save the 22 s at the disk and the reads. But the disk would keep torn pages under a running standby, and the page map, the scrub and siblings' copies all rely on the opposite |
| **A frame for each image, and an index in each batch** | Chosen, for long journals only. The standard load's 20,000 leaves are journalled as before |

The frames of a batch still unpack to the same array, so the waypoint keeps its version. A long journal of 0.6.0 is put back in its own order, which is right but slow. That matters only for a crash within seconds of the upgrade.

## Results

Each row is one crash. They struck at different distances from the waypoint, so only the time to put the pages back can be compared.

| | Pages | Putting them back, s | WAL since the waypoint, MB | Closed, s | Current, s |
|---|---|---|---|---|---|
| 0.6.0 | 941,000 | 55 | 1,301 | 83 | 109 |
| With the index, before the last change below | 939,000 | 31 | 4,136 | 85 | 104 |

At the same distance, that is about 33 s less, by the formula below. A run of the finished build with three crashes met its time limit of 620 s as it waited for the last commits, and its figures were lost.
So the last change is not timed, and that run does not show whether the mirror was merely late. With 100,000 leaves and an uncapped disk, that build was current 7 to 10 s after each of three crashes in a row, and right. What the single frames cost in bytes and CPU was not measured either.

## What each step showed

These are single runs of unfinished builds.

| Seen | Change |
|---|---|
| A crash during the images of a checkpoint put 380,000 scattered pages back. In order they still took a request each, for 40 s | A stripe with over 100 runs is read and written whole. By count, that is 2.5 times as fast there. It was not timed by itself |
| In that run, which was short of memory, replay made 100 MB/s with small pages, against 150 later. One piece that the kernel would not collapse could use up all 32 tries of a start | Each piece is tried once, and a success resets the count. The gain was not separated from that of more memory |
| Putting 939,000 pages back took 31 s. In the first 11, the kernel wrote the journal's first 32,768 images, which had no index, one by one | The journal after a long one has an index from its start |

## What stands in the way

The disk is no longer the larger part. One run had these phases:

| Phase | s | Its limit |
|---|---|---|
| Until the pages are back | 32 | 20, for the 5.3 GB that may not wait in the page cache |
| Replay reads them into empty buffers, and has done 0.5 GB of WAL | 12 | The kernel clears and copies 8 GB on replay's core |
| The other 7.9 GB of WAL: 4.1 since the waypoint, and what came meanwhile | 60 | Replay made about 150 MB/s, or 1.2 million inserts a second. No function had over 9% of its time |

With the waypoint *W* MB back, the time is (34 + *W* / 150) / (1 - 41 / 150) s at best. So 60 s need a *W* under 1.5 GB. But a waypoint takes 1 GB of WAL to complete, and the next is drafted after twice as much WAL as its images took.
Drafting them back to back would have the mirror pack and write images all the time, at more than the WAL's own rate, to save about 15 s in a crash. That was not built. The rest needs replay on several cores.
Two later runs of 77a96292, with one crash each, were current after 91 and 79 s, and matched the plant. A run with three crashes in a row ran out of time, and has not been repeated.

## Wrong guesses

- That pages in the files' order make long requests. They do only if nearly all are there.
- That 256 MB of scattered pages would stay in the page cache until their neighbours came. The kernel began to write them within seconds.
