# WAL that is owed

## The problem

0.6.0 called a segment repaired after a blend at an eighth of its *actual* life, and a backfill's segment after one visit at any age. A flood shortens that life, so repair that was sent into a cut paid for the WAL of that cut.
Model-run trials lost WAL in five ways, each with a slot that had room: a bulk load after a cut, a second cut, a takeover, a restart, and a receiver of the manual's size.

## The rule

WAL is owed until it has been sent again at an age beyond the outage that the spool was sized for. The manual asks for three to five times the WAL of that outage, so the age is a third of the quota over the usual rate.
A tap always lies between that age and the blends' reach of 5/8, so a steady log pays with no further traffic.

| Question | Option | Outcome |
|---|---|---|
| Who keeps it | The slot, always | Not built. Every plant would keep hours of WAL |
| | **The spool keeps the oldest 5/8 of a quota, and the slot the rest** | Chosen. A slot cannot go back, so only the spool has what was owed when a flood began. It evicts from the middle of its run |
| In what form | Visits to the live run | Not built. A receiver at a hole evicts that place after 82% of its quota, and refuses its symbols |
| | **The spool's frames, signed again in a backfill's run** | Chosen. No format on the wire changes |
| When | Once, at the sized age | Not built. A cut of a second would take hours to heal |
| | **At once, at each doubling of the age, and one sized outage after the first** | Chosen |
| The usual rate | A moving average | Not built. It takes in the flood that it must ignore |
| | The longest recent life of the spool | Not built. A plant that begins idle would be in a flood for days |
| | **The median of 8 to 16 periods that grow with the log's past** | Chosen |
| How a spare learns | Its partner's slot | Not built. It costs a query, and a model in the simulator |
| | **A record of its own, and one bit of the notice** | Chosen. The notice is full, but the sender that works never asks for a copy, so that bit was free |

## What we guessed wrong

- **That a round could end where eviction had.** A receiver's scratch files can take three quarters of its quota, so it had dropped WAL that the sender still held. Two of three trials halted just beyond the round's end. A round now follows the log until it has caught up.
- **That one visit of a round would arrive on a link with no loss.** The receiver counted symbols that it had already decoded until its next sweep, overflowed, and closed the smallest segments, which were the round's. It also evicted the round's frames before the live log's.
- **That floods end by themselves.** WAL that was written during the rounds stayed owed and began the next flood, without end in the simulator. Its ordinary repair now counts, and a backfill that has crossed is evicted before WAL that is owed.
- **That no round should begin while the slot overflows**, as in 0.6.0. A slot that has reached its limit overflows at any load, so no round ever began again. Only a run that has been left behind now rests.
- **That beacons could claim a flood for every mirror.** Three of 900 seeds had a mirror that could not use the rounds, and waited for the next. It now judges the rounds to come by the last.
- **That a receiver should always give a round room first.** With no hole anywhere, that cost it live frames. It does so only while a mirror waits for the round.
- **That the empty run need claim only what is not yet cut.** A backfill now begins after the first beacons, so a mirror heard of the smaller claim before it heard of the new run, and halted.
- **That the first round should begin at once.** A cut of a second then took both the live waves and the round's start, so it waits 2 s.
- A spare's segments counted as visited, since they are in no schedule while it stands by. Every takeover in a flood lost WAL.

## What it costs

- A flood crosses the link at least three times, and once more for each doubling from its first round to the sized outage. The plant reads it each time.
- The slot for repair stays for a sized outage after the first round, within half of the limit. On an idle plant that is four days.
- A lasting rise of the log to over about twice its rate counts as a flood until it has lasted for half of the log's past, which is six days at most.
- A flood at the end of a cut delays its healing, since the round begins at the oldest WAL that is owed. A cut of 10 s before a bulk load of 60 MB healed in 22 s, and two cuts around such a load in 49 s. Each is one run.
- With 64 MB of spool, a round has 20 MB in flight instead of 24.
- The ledger has a new last field.
- Tests that need a gap can no longer write slowly past the spool. They take the plant's free slots first (`refuse_slots_for_repair`).

## Whether fewer rounds would do

| Round | Without it |
|---|---|
| The first | A cut of a second in a flood heals only after the sized outage, which may be days |
| Those at each doubling | An outage that takes the first round, such as a receiver's restart, heals as late. With them it heals in about the time that it lasted |
| The last | Two cuts within the sized outage take the live waves and the first round, and leave a gap |

So all stay. What was needless were the further floods that [a flood's own rounds began](bugs/a-floods-last-round-began-the-next-flood.md).

With 200 historians and spools of 256 MB, only the busiest had a flood, in two runs of four. Both times the sender was short of CPU, and the plant had been idle for one or two minutes before its load.
Until the load has lasted, no sender can tell that from a bulk load on a quiet plant. To leave idle time out of the usual rate would take the protection from just such a plant, so it was not built.
Nor does a round rest while the sender is short of CPU. It might then never gain on the log, and the slot would overflow.

## The slot for repair with no flood

A segment of the spool has its first repair about 3 s after its last frame, and the sender's slot moves 5 s after a WAL segment has been sent. If the two overlapped, the slot for repair was made and dropped again, as in 0.6.0. That took two logins and several syncs on the plant.
The sender's own slot now waits instead, for up to 10 s and one WAL segment. The plant keeps the same WAL either way.

Eight historians wrote 0.1 to 3 MB/s that do not pack, into spools of 256 MB, for three minutes. Each column is one run, on a machine with a load of over 100.

| | 0.6.0 | Now |
|---|---|---|
| Times that a slot for repair was made | 45 | 0 |
| Mean WAL that the busiest plant kept | 84 MB | 24 MB |
| The same for the others | 7.4 to 15.3 MB | 7.4 to 14.9 MB |
| Floods | 0 | 0 |

## The backfill's connection

[The first design](backfill.md) took turns on the live stream, to spare a WAL sender and a proof that both reach one server. A connection with `replication=database` runs SQL as well as `START_REPLICATION PHYSICAL`.
So it checks the server's start time as any session does, and counts the free WAL senders before each stream. It reads nothing beyond what the live log has shipped, so it needs no word on what the plant has confirmed.
With logins of 2 s, p99 lag during a backfill fell from over 4 s to 0.3 s.

## How often the ledger is saved

A log that writes at all synced its spool and replaced its ledger at every tick, as in 0.6.0. For 200 historians that is 3,000 syncs a second, and an ordinary disk then did not answer for over 5 s, hundreds of times.
With over 32 historians, a log now rests for up to a second, until 1 MB of WAL awaits its sync. A new fact in the ledger, a copy, a round, a spare or any trouble still ends the rest.

With 34 historians that each wrote 100 kB/s, the saves fell from 5.0 to 1.0 a second for each, in one run of each build. Three cuts that each ended in a kill of the sender healed with no halt. It has not been timed on such a disk.
The slot still moves only past what is synced. So the cost is that a sender which is killed ships up to a second of WAL again, where it shipped 0.2 s.
