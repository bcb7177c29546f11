# Packing for thin links

## The problem

The peak load needed 150 Mbit/s to keep p99 under 3 s, and the aim was 70. A checkpoint sets that rate: it floods the link with an
image of each B-tree leaf in use. Between checkpoints a reading cost 14.3 bytes in 1 MiB frames, against an entropy of 4.7.
Rows of 80 `float4` columns packed only 1.8 times, because no record of over 256 bytes went into a table.

I built two answers. In the first (5f865d6), frames still stand alone, and it stays. In the second (9fd52ae), both sides
remember earlier frames. It packs far better and was removed. **The first does not reach 70 Mbit/s. Only the second could.**

## Frames that stand alone

Index inserts and the tuples of leaves are lifted out of the WAL and range coded with adaptive odds. Each model is one template for
both directions. Ratios are for 384 KiB frames, before and after a checkpoint (seed 1), with one part at a time switched off.

| Variant | `readings` | `insert` | `jsonb`, before | `wide`, before |
|---|---|---|---|---|
| 6020584 | 8.09, 5.53 | 15.76, 5.86 | 4.58 | 1.74 |
| Quick: tables by content | 8.09, 5.53 | 15.76, 5.86 | 4.64 | 3.34 |
| **Hard: everything** | **8.97, 6.28** | **18.49, 6.62** | **5.99** | **5.58** |
| No model of leaves | 8.70, 5.54 | 17.83, 5.91 | 5.81 | 5.58 |
| No heap block from the step in time | 8.88, 5.86 | 18.27, 6.22 | 5.99 | 5.58 |
| No model of inserts | 8.30, 6.25 | 16.23, 6.55 | 4.74 | 5.52 |
| No index tuples from the frame's rows | 8.16, 6.27 | 15.79, 6.56 | 4.75 | 5.53 |
| No place from the last key that began alike | 8.38, 6.27 | 16.72, 6.61 | 5.99 | 5.45 |
| No decimals | 8.97, 6.28 | 18.52, 6.62 | 5.99 | 3.37 |
| Every wide row in a table, whatever it holds | 8.97, 6.28 | 18.49, 6.62 | 5.32 | 5.58 |
| zstd at level 7 (not kept) | 8.99, 6.29 | 18.45, 6.64 | 6.82 | 5.61 |

Level 7 does nothing for readings, which set the rate. It gains 14% on `jsonb`, and 13 to 20% on regular scans.

### How near a page is to its entropy

Charging each coded bit to its field gave, for a tuple in an image of `readings`: 17.9 bits of time, 7.5 of heap block, 7.0 of
offset, and 1.9 of order on the page. That is 4.3 bytes, where tables took about 5. From the generator I had estimated 18, 6 and 7.3.
The gaps between one tag's readings are random, and so is a row's offset in its block. So a page by itself has about a tenth left to
give, and not the five sixths that the aim needs.

Between checkpoints a reading takes 13.8 bytes: 8.0 in tables, mostly its row; 2.0 for its place in the index; 1.1 for tuples whose
row was in an earlier frame; 2.4 in splits; and 0.2 for which writer came next. Byte columns pay several times over for a double whose
low bytes are zero. Conditioning on the byte to the left should save about 0.7 bytes, by arithmetic. I did not try it.
Heap images after a vacuum already pack 14 times, which is about what their rows cost, so they got no model.

### Wrong guesses

- **That the models would be faster than tables**, since they skip 60% of the bytes. They are half as fast. Each symbol is a
  chain of a division, a search and an update, where a column is 16 bytes at a time. So hard packing is only for links under
  500 Mbit/s. At peak it costs the sender 0.2 of a core more, and a mirror 0.06.
- **That they would always be smaller.** With regular scans every tag has the same times, and zstd finds one leaf again in the next.
  The models took that shape from 36 to 25 times, and from 30 to 8.8 after a checkpoint. A hard frame is therefore packed both ways.
- **That raising the width would cure wide rows.** It gave 3.3 on values with two decimal places, since three bytes of each float
  then vary together. Turning them into whole numbers gave 5.6. Floats with no short decimal form gain only the first part.
- **That a model's stale bytes were harmless.** The decoder kept key words beyond a tuple's end, and the encoder had zeros there.
  It showed only where indexes of two widths took turns. The packer's check of each frame would have hidden it; the benchmark did not.

The fuzzer found a signed overflow on malformed input (d513d09). After that it ran 1.4 million unpackings and 250,000 round trips,
seeded with real WAL, under ASan and UBSan.

### Small frames

The trial of zstd alone packed every frame of up to 16 KiB twice. It is now skipped if three quarters of a frame is in rows that cost
under 16 bytes. Best of six runs, in MB/s, with the same bytes out:

| `readings`, frames of | 4 KiB | 16 KiB | 64 KiB | 128 KiB | 384 KiB |
|---|---|---|---|---|---|
| Before | 103 | 141 | 223 | 271 | 411 |
| After | 169 | 221 | 244 | 281 | 410 |

What remains is mostly inside zstd, which builds a Huffman code for each column. I left that, and the check of each frame.

## Frames that remember

Both sides redo leaf inserts and splits into copies of the leaves, and the models last from frame to frame. An image or a split is
then a list of the copy's tuples. Encoder and decoder each had their own memory, and every frame of 470 MB a shape came back exactly.
At 9fd52ae, record with `scripts/bench-packing DIR --whole`, and run `packing_bench 1024 DIR/readings.whole`.

| Before, after a checkpoint | Quick | Hard | With memory | Memory |
|---|---|---|---|---|
| `readings`, 1 MiB frames | 8.6, 5.6 | 9.9, 6.3 | 14.6, 50 | 154 MB |
| `readings`, 128 KiB | 7.2, 5.3 | 7.7, 6.2 | 13.2, 46 | 154 MB |
| `insert`, 1 MiB | 16.1, 6.0 | 19.9, 6.7 | 31.6, 61 | 100 MB |
| `jsonb`, 1 MiB | 4.8, 1.4 | 6.3, 1.6 | 7.8, 30 | 44 MB |

The copies alone, with every insert left in tables, gave `readings` 10.5 and 45. I learnt that by accident: the catalogs had filled
the model's 64 relations. So the copies remove the flood, and remembering where each tag's last key went gives the steady gain.
Untuned, it packs and unpacks at 40 to 90 MB/s between checkpoints, on a busy machine.

It was to be kept only on three conditions, and meets one.

| Condition | |
|---|---|
| The digest stays over the original WAL | Holds |
| Its state is bounded, and can be rebuilt | No. Copies are never dropped. A bound on age is not enough either: a frame needs the last hour's frames, and they need the hour before. After a hole, or in a new mirror, nothing could be opened until the sender forgot everything, which costs a whole flood |
| A model that differs cannot stop a mirror for good | No. The frame would fail its digest for ever |

It never ran in the product, so its lag and recovery were not measured. A way that I would try next: keep rows and index tuples
standing alone, and let only images and splits lean on memory. Then any frame can teach a copy. But a mirror still needs every image, so
one that lacks a copy would have to rebuild that page from its own database, which the standby owns.

## In the lab

`scripts/bench-lag --receivers 1 --mirrors 1 --spool-mb 2048 --link-mbit N --seconds 85`, on one 8-core virtual machine, in memory,
with the two programs in turn on three fresh seeds. Each peak run has one checkpoint, 29 s into an empty table, so its flood is smaller
than an old table's. "Now" also has the [earlier waves](early-waves.md) and [prompt frames](no-timer-on-the-way.md) of the same days.

| p99 in ms | 6020584 | Now |
|---|---|---|
| Peak, 800 Mbit/s, packed quickly, for 70 s | 453, 430, 438 | 327 (at 44 MB/s), 328, 333 |
| Peak, 120 Mbit/s | 3,148, 3,024, 3,198 | 2,418, 2,204, 2,426 |
| Peak, 100 Mbit/s | 3,789, 3,987, 3,855 | 2,543 (at 45 MB/s), 3,182, 3,262 |
| `--wal-mb-s 3.6 --primary-setting checkpoint_timeout=45s`, 15 Mbit/s | 5,847, 5,978, 5,758 | 6,054, 6,138, 6,038 |

And hard packing by itself, in one tree, in runs of 70 s:

| p99 in ms | Quick | Hard |
|---|---|---|
| Peak, 100 Mbit/s | 3,664, 3,331, 3,612 | 3,072, 2,724, 2,798 |
| 3.6 MB/s, 15 Mbit/s | 5,616, 5,448, 5,468 | 5,647, 5,305, 5,281 |

So the least rate for 3 s lies between 100 and 120 Mbit/s, against a roofline of 22. At 70 the link cannot keep up: in one run of 70 s p99 was 12.4 s,
and 21.3 with 6020584.
At 15 Mbit/s the flood packs 13% smaller and the lag falls by only 2%. I suspect that the waves spend the saving, and did not trace it.
That flood needs over 4 s of the link in any case. At 200 Mbit/s, a cut of 20 s had not healed 80 s later in any run of either program,
though in two of the three new ones the hole had closed, and the mirror was catching up.
