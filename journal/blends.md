# Plain repair against the XOR of several ages

## The problem

To heal an outage of length T within T more, its oldest byte must be sent again at an age between T and 2T, whatever T
is. From a second to half a day that is 15 repeats, or 20 times the log with parity. At peak the standard link has room
for 10. So plain visits filled the link, and still took 3 hours or more to heal an hour's outage.

A receiver lacks only one stretch of the past, so the repeats can be XORed together: it subtracts what it holds. We call
the result a *blend*. [The manual](../docs/internals/repair.md) says how it works now.

## The options

Time to heal over the outage's length, from `outage_bench` on a 32-core virtual machine. Plain is commit 5b16b45,
measured as today's code with the blender off and no allowance. Two strands is c113e8f to 447b720. One strand was a
two-line edit.

| | Plain visits | One strand | Two strands | **Three strands** |
|---|---|---|---|---|
| Repair / log, with framing | 6 to 10: all that is spare | 2.4 | 3.6 to 4.5 | 4.2 to 5.4 |
| The sender's reads / log, after an hour | 9 | 32 | 25 | 24 |
| 20 s | 0.41 to 0.88 | 1.46 | 0.60 | 0.44 to 0.46 |
| 1 minute | 0.59 to 1.02 | 1.21 | 0.52 to 0.57 | 0.34 to 0.48 |
| 1 hour | 2.9 to over 6 | 0.94 | 0.48 | 0.50 to 0.67 |
| 8 hours | over 3 | | 0.55 | 0.66 to 0.80 |
| 20 s on 300 Mbit/s | 3.8, 4.6 | | 1.7, 2.4 | 1.4, 1.5 |
| 1 hour on 300 Mbit/s | over 6 | | | 1.06, 1.08 |
| 1 minute, to a receiver that keeps 8 | 0.71 | | | 3.3 |
| 10 minutes, to one that keeps 80 | 3.0 | | | 1.5 |

The columns come from different commits and seeds, and a figure depends on where the outage falls between two taps.
Plain's short rows flatter it, since their spool was a minute old. The costs of blends include visits on credit.

One strand cannot beat 1.0 by much, since it carries the log's own rate. Two meet every target in the simulator. But a
real mirror must then replay 2 to 3 GB, which took 9 to 12 s, so 20 s of darkness healed in 21 and 26 s. A third strand
and closer young taps start the replay after 7 s, and the same case takes 19.2 and 20.2 s. On five fresh seeds it took 17.4
to 24.3 s, the longest with a checkpoint during the catch-up, so two missed the target of 20. What is left is PostgreSQL's
one replay process, at about 230 MB/s. A tap placed just past 20 s would gain a second or two for that one length, and
we did not add it.

Eight machines then each ran `3cb8407` and `ff63951` in turn, with `--case dark --bursts 0 --seconds 110`. The pairs were 15.4 and 19.1,
16.2 and 17.9, 18.2 and 16.9, 20.4 and 20.3, 24.0 and 25.0, 25.4 and 29.5, and 28.9 and 28.2 s. On the eighth, neither had healed when the run
ended, 30 s after the cut. So the machine and the seed decide far more than our code does, though the later commit was 1.2 s slower on average.

The third strand was needed anyway, for a receiver that keeps less than the sender: it cannot use a blend with one
evicted part. That is where blends lose, so plain visits stay too, within 3% of the link. They also add up under loss
far beyond the budget, which blends do not, and a quiet historian gets all of them.

At peak the link now carries 450 to 540 Mbit/s where it carried 640. The sender's CPU barely moved, from 0.45 core to
between 0.35 and 0.43: it seals less and reads more. The reads are the price, and no scheme avoids them, because each byte must
be read once for each doubling of its age.

## Taps, not segments

We first meant to XOR whole segments as their visits fell due. But a young range is a fraction of a segment, and a quiet
historian's segment spans hours, so the parts would rarely be the same size or due together. A tap takes whatever was
sent in its last half second, so all taps take about the same. It has no durable state: its place follows from the
spool's stamps.

Packets had no room to name the parts. So a recipe travels ahead of the symbols, and a receiver that holds every part
drops the blend after one look-up a packet.

## What went wrong

| Symptom | Cause | Cure |
|---|---|---|
| 600 s took 740 s to heal | Six waves stretched past 2 s and met two bursts. A lost blend waits for the next tap, 1.75 times later | Nine waves that outlive two: 312 s |
| 8 hours took 0.81 on one seed | We suspected three bursts, in waves that a flood had stretched past 4 s | A tenth wave when they are that late. That seed then took 0.66, but another took 0.80, so this is not the only cause |
| An hour took 0.72 to 0.92 | Each checkpoint made a tap 2 s late, so 1% of blends held all strands. Those wait for each other | Share only at 6 s late: 0.53 |
| 20 s took 38 s on a thin link | Taps cut the log at different places, and a blend waited until only one part had any hole | Rebuild each place that has one hole: 24 s |
| A shared blend cost 2.9 times the log | Taps that met on one frame held each other up | The frame goes in once, and both move on |
| Repair stuck at 305 Mbit/s on an idle link | Blends waited whole in their 96 MB | Each wave is freed as it leaves |
| A quiet site filled 10 Mbit/s | A blend of 25 symbols costs 2.4 times its size | A strand rests for up to 2 s after a small one |

We guessed that large blends were making the others late, and capped their size. It changed nothing: 0.93 against 0.92.
Young taps 1.3 apart were worse than 1.5 apart (12.6 against 8.9 s), presumably because more of them clash.

## The thin link

At 300 Mbit/s live frames take 3.3 times the log and leave 1.9, which is one strand and a little. Outages of up to an
hour then miss the target, by 6 to 48%. Giving up the third live wave would make room for a second strand. We kept the
wave, since bursts in pairs are far more common than outages.

## Base copies

A copy took 26% of the spare link. The default limit on reading, 64 MB/s, caps it there, and that stays, because it
protects the plant. Without the limit, the log's repair was what remained. So while a copy waits for the link, the
strands share one blend. A copy larger than its part of the spool must also give each segment a whole visit before
evicting it, which halves its speed. Parity across several segments would cost less, but would ride out a shorter
outage, and a copy that cannot complete must start again.

At peak a 4 GB copy now takes 77% of what live frames leave, or 79% with its own repair, against a target of 80%. The
one shared blend takes 18%, and the pacer's margin 3%. We tried holding that blend back until it is 2 s late, so that
floods even out. In the simulator its share fell from 22.0 to 21.1% and the copy's did not rise, so we dropped that.
Anything less than one blend would leave a hole in the log open until the copy ends, which may be hours.

On fresh seeds, 4 GB took 62, 76 and 81%, and 20 GB took 70%. That blend follows the log, so the copy loses most while a
checkpoint or autovacuum lifts the log's rate. In the 20 GB run the blend had 21% of the spare link, and 8% went unused, mostly
while other work kept the machine over 80% busy. The sender then held 576 to 681 MB, which [has since been cut](the-senders-memory.md).

A short copy does worse, presumably because the strands go on sending until they are 2 s late, and then catch up. Copies of 2 GB,
which last 19 s, took 52 and 54%.

We then tried a ration: while a copy waits, the log's repair begins a block only within 19 bytes for each 100 of the copy's,
unless a tap is 6 s late.

| | Without | With the ration |
|---|---|---|
| The copy's share over 60 s in the simulator, at a third of the scale, in six runs | 77.7 to 79.1% | 78.0 to 79.5% |
| 20 s of darkness during that copy healed in | 28 s | 32 to 33 s |
| The share of a real copy of 4 GB, in one run each | 67% | 77% |

Limits of 4 and 10 s did no better in the simulator. The ration helps a short copy, but misses 80% too and keeps holes open
longer, so we dropped it. The bottleneck is the one blend: with parity and framing it takes 17 to 19% of the spare link, rationed or
not. The copy's own repair takes 1.9% and the pacer's margin 1.4%. Fewer waves for the blend, or no third live wave, might
close the gap, but either gives up outliving two bursts.

## Ten times the spool and the runs

We suspected `Sender::Describe`, `Maintain`, eviction and retention, which each walk all runs. `scale_bench` showed no
growth with segments, and under 1 ms a second at 1,000 runs. The dearest is the receiver's catalog, at 10 ms a second
for 1,000 runs, or 7% of a receiver at peak. Sending only its changes would cure that, and was not worth a protocol with
state. One thing did need a change: ranges merged only when visited, so the allowance would have left two entries for
each second of log. They now merge without a visit.

## A long weekend

The oldest tap was 4.4 days old. Healing can take twice as long as the outage, and three times with a shared blend, so `pgdiode plan` promised only about two days.
One more tap, at 7.7 days, would give 96 hours with room on the link, but 62 with a shared blend. Two more, up to 13.5 days, give 167 and 108 hours. These are the forecast's figures.
They share the fourth strand, so they take no more of the link. The cost is that a receiver needs a longer log to use that strand, though never more than 5/8 of the sender's quota.

A simulated outage of 72 hours had not ended in two hours of CPU, and we suspected that repair's work grew faster than the outage. Outages of 600 and 2,400 s took 1.9 and 6.3 s, so at first it does not.
The default run slows the link 5,000 times, which makes segments tiny, and the simulator's own check of the quota visited every file five times a second. After 2.5 minutes that was a third of the profile, and growing. It is now left out where the quota cannot be reached. Even so, that run had not ended after 31 minutes of CPU, so 72 hours at the peak's ratio of log to link have no result.
A quiet site needs no slowing. With 2 kB/s on 10 Mbit/s and under an hour of log before the cut, 72 hours healed in 144,424 s, or 0.56 of their length. That was one seed, on the code before the change below.

## A short cut after a bulk load

After 40 MB on a link of 50 Mbit/s, the first cuts of 2 s healed in 5.5, 3.6 and 2.2 s in the simulator.
We guessed that one large visit had overdrawn the allowance, and gave ranges of up to 64 symbols an allowance of their own. All three times stayed the same to the last digit, so that was not kept.
The next guess held. A lane books no repair while any of its waves is due, blends go before visits, and a wave of a large blend holds this link for 0.3 s.
So a young range of up to 64 symbols that is 250 ms late now goes in a flow of its own, ahead of other repair, within half of the visits' allowance. While repair is on time, nothing changes.

| Cuts of 2 s in the simulator, 42 s after the load | Cuts | Healed in | Over 2 s |
|---|---|---|---|
| With no load | 140 | 0 to 0.6 s | 0 |
| Before | 21 | 0.1 to 3.3 s | 5 |
| With the flow | 42 | 0.1 to 0.8 s | 0 |

