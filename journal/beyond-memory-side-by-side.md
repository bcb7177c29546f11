# A database beyond memory, side by side with 0.4.0

## The questions for separate machines

The [earlier figures](replay-first-at-the-disk.md) came from five builds, and the copies were not timed beside 0.4.0. One machine can neither cap a disk nor cut its own power.

1. Does one build meet every target in three runs beside 0.4.0? That takes three plants, each with two mirrors of either build.
2. What keeps the median of 14 historians on one disk above 25 ms? That takes a mirror with no cap beside the capped ones, and primaries that do not share the sender's cores.
3. Do mirrors with little memory and a capped disk keep their promises through kills, pauses, power cuts, a cut link and damage?

## Method

As before, each mirror had 4 cores, 4 GB of memory and a disk of 250 MiB/s and 3,000 IOPS, for 18.5 GB. The three runs were on three sets of virtual machines. The sender and the receiver were new,
for the mirrors of 0.4.0 too, and sent no regular base copy. Every commit and answer was checked, as were all tables at the end, and none was wrong.

*Before* is the build without the three changes below, and *after* has them. A cell gives the worse of a run's two mirrors. Seeds were 5400 to 5406 before and 5410 to 5415 after, plus 100 and 200 for the other two runs.

| Case | Target | Before | 0.4.0 beside it | After | 0.4.0 beside it |
|---|---|---|---|---|---|
| p99 in ms at 50 to 54 MB/s | 500 | 347, 340, 328 | 1,344, 1,111, 784 | 378, 353, **924** | 2,221, 1,614, 2,625 |
| With 8 trends and a report | 1,000 | **1,061**, 444, 753 | 44,865, 29,396, 45,799 | **1,451, 1,760**, 452 | 38,889, 70,948, 64,532 |
| 21 to 24 MB/s, 32 trends and 3 reports | 1,000 | **2,869**, 478, 437 | 11,830, 10,599, 9,559 | 384, **1,011**, 451 | 27,791, 24,782, 6,438 |
| 22 to 27 MB/s, 256 trends | 1,000 | 729, **1,139**, 299 | 27,995, 24,329, 508 | 510, 411, 319 | 1,365, 1,068, 7,472 |
| A vacuum of 2.1 GB, in s | 10 | 8.2, 8.5, 8.8 | 47, 48, 47 | 9.0, 9.9, **10.7** | 48, 49, 49 |
| A first copy, in s | 120 | 91, 92, 89 | 167, 167, 165 | Not run | |
| From a sibling, in s, one mirror | 120 | **373, 235, 248** | 317, 274, 409 | **191, 137**, 120 | Not run |

The other mirror of a run often met the target: 318 beside 924, 581 beside 1,760, and 325 beside 2,869. In that last stall the disk completed 6 to 13 flushes a second, where 150 are usual.
The cause was not isolated. The rows at 50 MB/s and the vacuum were worse after than before, and 0.4.0's were mostly worse in that round too. Paced write-back may have a part in it, since it was not switched off side by side on these machines.

**One historian at 119 to 127 MB/s missed its 500 ms**, with 2,689, 17,172 and 6,253 ms, beside 2,496, 17,171 and 6,253 for 0.4.0's mirror (seeds 5331 to 5333). Both mirrors waited alike, so the delay lay before them.
The sender's machine used under 2 of its 8 cores. The link had 1,250 Mbit/s, and the primary was on another machine, on a network whose other connections carried 61 to 232 MB/s. That connection is the likely limit, but was not measured.
These runs neither confirm nor refute the earlier 386 to 485 ms.

## A copy from a sibling

The 99 s that [one earlier run](one-copy-format.md) could not explain fit the comparison with the plant's copy, which read the whole database again before it opened. The limit is one pass, or 71 s, and then the replay of what came meanwhile.

| Design | Seconds of copying | From the copy's end until open |
|---|---|---|
| Compare after the copy | 270, 111, 122 | 103, 124, 126 |
| Digest both while the database arrives, and read only what differs or has changed. **Chosen** | 272, 92, 115 | 56, 31, 32 |
| The same, in the later round, with a checkpoint just before the load | 167, 118, 102 | 24, 19, 19 |

The first row had more WAL to replay, and its load ended early in two runs. The comparison now reads 245 to 403 of about 18,500 pieces. The digests take 1% of the database's size on the disk.
What is left is the network: plain TCP between the three pairs of siblings carried 61, 225 and 232 MB/s. Opening before the comparison would weaken a promise, so it was not tried. A repaired database is still read whole.

## 14 historians on one disk

Each build's 14 mirrors had a machine of 8 cores and 32 GB, and the primaries had two. That gave 56 to 66 MB/s, more than the earlier runs had. About 400 syncs a second take 1,250 of the disk's 3,000 requests.
While restartpoints wrote scattered pages, the disk stood at its cap and syncs fell to 140 a second. So the wrong guess was that the sync's third request mattered most. It is probably the inode, on ext4 with no journal, and it stays.

| Design | Seeds | p50 of the worst historian, ms | p99 |
|---|---|---|---|
| No cap, which is the limit on these machines | 5321 to 5323 | 40, 34, 27 | 706, 539, 375 |
| Before | The same | 92, 91, 75 | 730, 649, 1,008 |
| 0.4.0 | The same | 120, 167, 92 | 1,117, 759, 868 |
| At least 15 ms between syncs | 5324 | 88 | 908 |
| Hurry only from half of the kernel's threshold | 5325 | 108 | 751 |
| That, and a rest of 15 s | 5324 | 61 | 1,183 |
| That, and 500 requests a second; or 250 | 5324; 5325 | 33; 39 | 860; 642 |
| 500 requests a second alone. **Chosen** | 5325 | 45 | 644 |
| After | 5327 to 5329 | **34, 88, 34** | 427, **4,804, 518** |
| Before, beside it | The same | 88, 145, 68 | 525, 4,826, 651 |
| 0.4.0, beside it | The same | 97, 214, 115 | 644, 4,581, 1,119 |

The trials are in commit 3d3183e2. The stall of run 5328 hit all three builds alike, and only the primaries of one machine. Pacing did not lengthen a stop and a start under load: 1.2 to 7.3 s, beside 2.2 to 8.5, over twelve each.

## The record under faults

`python3 -m history` recorded and judged, while each machine struck its own nodes at random. Four trends and a report read the old data on each mirror. **No mirror's disk had room for a second database.**

| Seed | Build | Database and memory, GB | Mirrors | Faults | Reads |
|---|---|---|---|---|---|
| 5311 | Before | 5.3 and 1.5 | 3 | 83, with 4 power cuts and 9 damaged tables or indexes | 136,515 |
| 5312 | After | The same | 3 | About 40, with no power cut | 58,570 |
| 5313 | After | 18.5 and 4 | 2 | 17, with no power cut | 3,740 |

No answer was wrong, went back in time or was falsely called live. **Four verdicts broke in each run:** *answers*, *lag*, *resumes* and *no false alarm*. Each silence and alarm followed real damage to that mirror.
The judge allows about 40 s for a cure, and calls a later halt false. Damage closed a mirror for 50 to 170 s with the later build, when a sibling could help. Since a mirror stayed closed, the tables were not compared at the end.

| Found | Outcome |
|---|---|
| A repair writes pages as it searches their file, for up to a minute. After a power cut in that time it found no page to replace, and wanted a new database | Fixed. The file `uncompared` names the damage until the repair ends |
| A sibling that restarted in the middle of a repair was not asked again | Fixed. The repair goes on from that piece |
| A mirror that has given up on repair, and has no room for a new database, asks no sibling again until it is restarted | Open. Its status asks for room |
| Two mirrors with different damaged pages refuse to repair each other. That closed both from the second minute of run 5313 | Open. With room, each would build from the plant's copy |
| A mirror that had been halted for 18 minutes was 8 GB of WAL behind its siblings, and refused their pages | Open. It was emptied, and built again |
