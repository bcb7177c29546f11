# Extras take CPU as well as the link

## The problem

With 200 historians on separate machines, the sender's machine was saturated, and it sent 101 MB/s for 14 MB/s of frames. Extras were granted from whatever the link had to spare, though each packet also costs CPU.
A shortage of CPU held back only repair, and only for 300 ms after it was seen.

## What each extra buys

These are counted, as multiples of a log that is cut into large frames.

| Traffic | Cost | Gain | While CPU is scarce |
|---|---|---|---|
| Two waves and one blend | 4.4 | The promises | Kept |
| A second strand | 1.6 | An outage heals in less than its length, which a spool of 3.1 outages relies on | Kept |
| A third strand | 1.6 | [A few seconds of a cut of 20 s](blends.md) | Dropped |
| A third wave | 1.4 | Bursts in pairs, which are beyond the budget | Dropped |
| Early waves | Up to 2 | [65 ms of p99](early-waves.md) | Dropped |
| Further visits | Up to 1.7 | Loss far beyond the budget | One in 10 s |

CPU counts as scarce for 150 s after a shortage, which spans two rounds of autovacuum. A fixed rule by the number of historians would have taken the extras from a sender with cores to spare.
In `LinkTest`, a log's live bytes fall by over a half and its repair by over two fifths. On the separate machines, one run afterwards still sent 50 MB/s live and 50 to 60 of repair, so **the gain there is not shown**. Quiet logs' small frames cost more than the table says.

Four smaller changes have not been timed one by one, since the machine had a load of 50 to 150:

- Among many historians, repair and spilled waves wait for the call that comes beside each beacon, and have no timer of their own.
- A tap remembers when its place was sent. Each call had searched the log for all 28, several times.
- A busy log books several blends in one turn. With one for each turn, a starved thread left the eleven busiest unhealed 40 s after a cut.
- The link's thread spins only while frames or a needed blend wait. It had spun for a quarter of a core.

## A cut of 2 s with 200 historians

The fibre loses 30 MB, which the link could carry in 0.3 s, but the sender cannot know that. The oldest byte is 2 s old when the fibre returns, and the first tap that is sure to follow is at 3.4 s. Seven of a blend's nine waves then take 1.9 s, so the limit is 3.3 s. A quiet log's strand may rest for 2 s more.

    fleet_bench --historians 200 --log-mb-per-s 15 --link-mbit 1250 --commits-per-s 10 --calm-seconds 20 --cuts 2,2

Before these changes, all were current after 5.6 and 6.2 s in that one run, against a target of 8. Its p99 was 319 ms, and the busiest's 358. One cut afterwards, with 14 s of calm, took 4.7 s, and the p99s were 320 and 323. The simulator has CPU without limit.
A sender that is short of CPU lets its blends run 8 s late, and so misses that target.

## One historian at peak

Little of this applies to a lone historian. On 32 idle cores, one run of 70 s with nine bursts on 800 Mbit/s had a p50 of 11.3 ms and a p99 of 282, with every answer right. 0.6.0 had [272 to 300](../docs/performance.md#lag-at-peak).
The runs beside ad99ef98, and those during a base copy, exceeded their time limit and gave no figures.
