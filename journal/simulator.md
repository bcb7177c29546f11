# The simulator

## The problem

The promises must hold when faults meet: an old disk during a fork, a failed sync just before a failover. A lab with real
servers takes seconds for one such case and cannot repeat it. The logic takes bytes, a `Disk` and the time, so it can run
in one thread instead.

## Decisions

**Tasks are plain steps, not fibers.** Stackful fibers would have let the simulator copy `src/node` line for line, but a
kill must then unwind them, and the sanitizers need to be told of each switch. That option was weighed and not built. The
price is that the wiring exists twice. It had to follow `src/node` three times in the first half hour.

**Signatures are really checked.** The first guess was that Ed25519, at 9,700 checks a second, would need a cache to fit
10,000 seeds into 5 minutes on 16 cores, which allows 0.48 s a seed. The first batch took 0.27 s a seed, and 0.14 s once few
seeds ran to the deadline. No cache was built.

**The operator is stingy.** An operator who reseeds whatever is not live would pass every seed. This one acts only when the
plant's true history and the nodes' spools show that nothing else can work. That found the commonest fault, in 3% of seeds:
mirrors that said `repairing` for ever instead of halting.

## What it found

| Product | Seeds that failed | Mostly |
|---|---|---|
| As first run end to end | 128 of 2,000 | Waiting for WAL that the sender held only in a run that the mirror could not use; quotas; a new database that opened while being replaced |
| After `1d4d6ea` | 92 of 2,000 | Quotas; no halt after a clock jump; frames of a broken run that were offered but never sent. 34 were the checker's own mistake, below |
| With the changes of `6f52ab0`, less one | 11 of 10,000 | A mirror and its receiver that both came back with old disks |
| After `f1473cc` | 1 of 10,000 | A false fork when the plant's clock stepped back 2 s |
| `ad1046c`, with a new order of waves | 1 of 10,000 | A kill 5 ms after a database first opened, before that was on disk, let it be replaced unasked |

One cure proposed for the first fault guessed which runs the sender held from their positions. It halted a mirror whose WAL
was on its way (seed 1682), so beacons now name the runs in turn.

## Do the checks bite?

Ten faults were put into the product on purpose, one at a time, and 300 seeds were run.

| Fault | Seeds that failed |
|---|---|
| The mirror does not compare digests | 26 |
| No opening rule | 24 |
| `live` for 5 s instead of 2.5 s | 37 |
| The pacer's window allows twice the rate | 226 |
| A fixed session | 187 |
| Only 8 run identities | over 150 |
| The slot moves up to what was sent | 118 |
| The beacon leaves out the spool | 77 |
| The receiver checks no signature | 0, then over 10 |
| The mirror does not sync its WAL | 0, then 6 |

The last two got through at first. The forger only flipped bits, which a frame's checksum catches before its signature is
looked at, so it now also makes whole frames under another key. And a mirror fetches lost WAL again, which hid the missing
sync, so a restart now compares the branch with the standby's WAL.

## Beyond the first 10,000 seeds

A change of timing made seed 4927 fail, which showed that we had fitted the code to one sample. So we ran 25,000 more.

| Seeds | Finding | Outcome |
|---|---|---|
| 4927 | A rebuilt mirror opened on an abandoned history | [Fixed](what-live-means.md#opening-on-an-abandoned-history) |
| 20451 | A mirror lost the tail of its own spool, so its tip fell back to the saved one, up to a second old. The plant had forked within that second, and the standby was fed the other history on top of what it held | Fixed, as below |

For 20451, saving the tip before every feed would be exact, but would add a file's fsync to every commit's lag. Holding to the old run whenever
the spool is damaged has no end to wait for. So at each start the mirror reads how far the standby's own `pg_wal` reaches, and keeps to
the run on record up to there. That costs nothing while it runs. We had known that the record could fall behind the standby, and had excused it in the
simulator wherever a disk misreads, without asking what could be fetched in its place.

## The next 245,000

Six seeds of that range were left open, and fresh ones went on to fail at about one in 7,000. Each sweep ran on the fixes so far.

| Seeds | Harm | Cause | Cure |
|---|---|---|---|
| 107036 | The database in service was deleted | After a switch, removing the old one failed. The next step saw two databases and cancelled the "reseed" | Removal is a step of its own, and is repeated |
| 97053 | WAL of another history was applied | The tip was at a segment's first byte, and the segment before held only a switch record, the same on both sides of a fork | Compare the new run's frame that ends at the tip, which covers one more segment |
| 37508 | Went back | A mirror and the one receiver that had filled its gap returned with old disks, before the others had been told | At a hole, every receiver must remember the mirror |
| 143035, 146585, 179308 | Went back | WAL beyond a hole kept a mirror closed only while it could see the hole | Remember where the receivers' WAL ended |
| 209122 | Went back | Every record was lost, and the mirror built itself from a copy of an abandoned history while the primary was down | A run that it has refused is a sign of a fork |
| 161351 | Falsely live | A recording that was just within the clock limit still counted after real beacons had come | A new run's clock dates the earlier beacons again |
| 18308 | A reseed never ended | A full receiver evicted a new copy before a beacon had named it, and refused its repair | Naming a run lifts its floor |
| 64106, 77264 | `repairing` for ever | The live run had rotted, and a contradicting run covered the hole | Believe the beacon's description of the live run too |
| 29350 | Needless halt | A replayed beacon of a dead sender, whose clock had run ahead, displaced the living one's | A run that is heard keeps its place against a clock that is further ahead |
| 37825 | A halt outlasted its cause | A suspected fork stood until the tip moved, and the disk was failing | It ends when the WAL is offered |
| 55410, 62987, 83148, 85277 | A gap was called a fork | A sender that had lost its note of a fork found it again, and dated it then | Date it by the abandoned log |
| 51032, 68977, 167417, 171684 | The same | An older history bore a later time | Runs that were here while the plant was on our branch, or that are dated in the future, are no evidence |
| 338617 | The same | The plant's clock went back while it wrote our run, so an abandoned one seemed newer than the tip | Compare with the latest time in our run |
| 227572 | The same | The plant's clock was three hours slow while it wrote the newer history | Open. Only the clock tells which is newer |
| 358333 | Went back | The mirror's clock was set back three hours, so a receiver's old disk held what seemed the latest record | Date each record after all that the mirror has made or heard. Keeping the highest position instead would shut a mirror out after every fork |
| 343789 | Needless halt | The plant's clock was set back beyond the limit, and the receiver lost its sequence numbers. A recorded beacon of a dead run then looked fresher than the real ones | Open. It lasts until the recording is too old |
| 367361 | A gap was called a fork | The sender found a real fork, and found it again from an old disk, while the mirror was stopped on the new side | Open. The cure is a reseed either way |
| 378773 | Never caught up | The model's operator counts on WAL at the sender that the only receiver has evicted, so it asks for no copy | Open, in the model |

The first cure for 29350 was wrong. It refused any run whose clock was ahead of the one being heard, so a recording that came first
shut out the real sender for 1.5 s, and seed 87684 was falsely live. The rule now also asks which clock is nearer to ours.

The cure for 97053 narrows the opening and does not close it, since the new run may not be held that far back, or two segments may be the same.
A digest chained from the start would close it, but would change the wire, and a sender with an empty disk could not compute it. The model
makes such segments more easily than PostgreSQL, which writes no switch record at a segment's first byte. We kept the model, because an idle
server can fill a segment with records that bear no time. We have not reproduced it on one.

Calling every unproven fork a gap would always be true, and would need no clocks. But a restored primary often ships nothing that overlaps, and its
operator would then not be warned to save what the plant has lost.

Seeds 230,001 to 280,000 ran after all these cures, and two failed.

- In 236714 a base copy names the run whose WAL makes it consistent, but that run had not got so far when the primary was restored. The sender's
  check covers only what it has shipped, so the run went on in another history. Giving up a copy at any reconnection would be simplest, but a log that
  outruns the link reconnects often, and a copy can take days. While the backup flows, the server is still the same one. So only a reconnection in the copy's
  last 64 MB or after it counts, since its tail can lie in socket buffers after the server has gone.
- In 264327 a mirror with no record anywhere passed the opening rule in silence, before it had any WAL, and so wrote a record of its own.
  After a restart it trusted that record, and opened at a hole. We had let a first start open in silence, as there is nothing to go back from.
  But a site that has lost every disk looks the same, so now that waits for the plant too.

Two more faults of the product showed in later runs, as of 5224602.

- In 517015, 80% loss and forged packets left so many segments half rebuilt that their scratch space took three quarters of each receiver's quota.
  Making room evicted the WAL that the mirrors needed, and the next pass, 28 ms later on one receiver, made it collectable again. A mirror asked in
  between and halted. Lowering the floor at the end of the same pass would leave a shorter window, since another thread answers mirrors. So needed WAL
  now gets no floor at all while the spool is small enough for a later pass to take that floor back.
- In 530052 the sender's log held half of the quota and two segments more, and a copy its share and one segment more. A segment may be a sixteenth
  of the quota, so the sum passed it and nothing could be evicted. Smaller shares would rest on the same kind of sum, so both shippers now ask whether a frame fits.

## Where the simulator was wrong

- It let a standby's restart point equal its replay position at a segment's first byte. A sibling copied from there had no
  digest and no pinned run, and took WAL from another history. PostgreSQL's restart point always precedes a replayed
  checkpoint record, so the model was corrected. The product closed the opening as well.
- It counted flipped bits as a lost disk when they were flipped, and not when a restart found them.
- It called a halt needless if the sender had the position, although the receivers had evicted it or the mirror was pinned
  to a run that was gone.
- It called a `fork` halt needless when the mirror was rightly stopped by a gap and the plant then forked beyond it. The
  mirror cannot tell where the fork lies. Such a halt must now meet the conditions for a gap.
- Its operator waited for repair to reach a receiver that has no fibre, after all the others had evicted the WAL (14131, 27111, 28689, 31476).
- It took the rotten tail of the sender's live run for WAL that was yet to be cut, and called the halt needless (68052, 74775).
- Its operator would not open a mirror that had told its receivers of a history, but had never got to show it, before the plant left that history (120763).
- It called a gap halt needless because the sender held a run that the mirror had not refused (537500). That run was 124 ms old, had not crossed the link, and
  was of another history. A run now counts as a repair unless the plant's true WAL shows that it contradicts the mirror's.
- When its operator was first made to wait for evicted WAL that fits, it also waited for WAL of a history that the plant had left (1110100 at dfb29b7). Receivers
  keep no room for that on purpose, since it leads only to the fork.

## The batches for 0.4.0

At `293e402`, none failed of 10,000 seeds from 81,000,001. [Two earlier seeds](bugs/four-seeds-that-still-fail.md) still fail, with no wrong answer.
At `49b1f8f`, none failed of 10,000 with `--clones 100` from 48,000,001, or of 6,000 with `--twins` from 47,000,001.

Of the 4,185 of those 10,000 that had a clone, a mirror that [could not know](../docs/limits.md#where-an-answer-can-be-wrong) took it in 106, and halted in 4.

## The batches for 0.5.0

At `d9bcd49c`, 4 of 50,000 seeds from 310,000,001 failed. Of the 3,173 that had a clone, a mirror that could not know took it in 121, and halted in 11.

| Seed | How it showed | Cause | Outcome |
|---|---|---|---|
| 310031671 | A mirror took the clone's WAL | Every node got an old disk and forgot the two plants, and the clone was then heard alone. The checker looked every 10 ms, missed a restart of 1 ms, and believed that one receiver still knew | Fixed in the checker, which now counts restarts |
| 310019013 | A needless halt at a gap | The mirror was pinned to a run, and judged by beacons that were 1.4 s late. Within that time the sender came back from a rotten disk to an old one that held the run. The checker probably judges by the wrong moment | [Fixed in the checker](bugs/the-simulator-judged-a-halt-by-a-later-disk.md) |
| 310037621 | `repairing` for ever | After two plants and crash loops, the only receiver had evicted the mirror's run up to its position. Not traced further | [Fixed](bugs/repeated-wal-crowded-out-a-repair.md) |
| 310041683 | A reseed never ended | Syncs failed on every node at once, and the new database lost the WAL before its tip. It never asked for that again, probably because the receivers had it only in another run than the one on record. Its status advises a reseed, which the model's operator does not order | [Fixed](bugs/a-reseed-waited-for-lost-wal-for-ever.md) |

After [the fix for seed 97200445](bugs/a-passed-on-beacon-made-a-takeover.md), none failed of 3,000 with `--clones 100` from 311,000,001.

## Old primaries

The model's failover ended the old primary, and its mirrors never had `at_a_gap = "reseed"`. So it missed the worst bugs of 0.5.0. `old_primaries_test.cc` now runs the real
`PrimaryFinder` over two model servers, with 20 seeds for each case. We ran the same on 0.5.0's code. Its choice of a server could only use sockets, so that rule was written out again for the model.

| Case | Seeds that fail on 0.5.0 | How | Now |
|---|---|---|---|
| The old primary runs on | 20 | Falsely live | 0 |
| It comes back before the sender | 10 | Falsely live | 0 |
| It comes back, and the plant restarts | 20 | A needless break or halt | 0 |
| The plant is restored inside a gap | 19 | The mirror went back with no order | 0 |

These cases have the standard link's losses, but no storm, and no synchronous standby.

A batch of 100 seeds once failed and named none. A rare path had never run, and it now says so.

## The batches after 0.5.0

| Seeds | Failed | With a clone | Excused: took it, halted | Outcome |
|---|---|---|---|---|
| 20,000 from 540,000,001, at `b387502d` | 7 | 1,268 | 47, 2 | All fixed |
| 12,000 from 541,000,001, with the first fixes | 5 | 798 | 23, 2 | All fixed, one in the checker |

Seeds 542006296 and 542008135 ended in a needless halt, as at `b387502d`. Full receivers had evicted WAL that the mirrors needed, and that the checker held to be repairable.
In both, a sender that was restored with the plant ships again from below the mirrors' position, with a backlog, and the mirrors halted on a gap before it reached them.
The checker was right. Receivers refuse evicted WAL by run, but a mirror took the floor of its own run for that of the new run too. It now counts only below where the present run begins, unless the mirror cannot use that run.

## Fresh seeds for 0.6.0

Four of 3,000 fresh seeds failed, and one of the next 2,000. All five involved a backfill.

| Seed | Fault | Cure |
|---|---|---|
| 9100422 | The scout met a backfill where no commit proved the joint, and never tried that run again | It tries again further on |
| 9102510, and later 9400489 | The live run claims WAL that it has evicted while a backfill holds it. A mirror that could not use the backfill waited for ever | That claim does not count for such a mirror |
| 9100149, 9301557 | The checker took a joint in a backfill's first segment for provable, with no commit before it there | The checker knows that limit |
| 9101212 | A backfill ends at a commit, and the idle model made none, though a real sender makes one each second | The model commits once, if a backfill still waits after 3.5 minutes |

Two of the next 12,000 failed, and both did so without these changes too. Neither showed a wrong row. In 9407686 [the scout proved one run without end](bugs/a-scout-proved-one-run-without-end.md).
In 9410538 [a backfill passed for a copy's WAL](bugs/a-backfill-passed-for-a-copys-wal.md) in the model of the operator. Both seeds now pass.
