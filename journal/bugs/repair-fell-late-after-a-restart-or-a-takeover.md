# Repair fell late after a sender's restart or a takeover

**Found by** the simulator's fleets, in 5 of their first 80 seeds.

**How it showed.** On a link of six times the log, a cut of a second or two after a restart or a takeover took 15 to 32 s to heal. The sender often took its own late repair for a flood, and sent all that it owed again.

| Cause | Fix |
|---|---|
| A sender began with rates of zero, so it granted four strands and third waves while its taps were 3 s behind | It takes each log's rate from the spool |
| Blends that were 8 s late ranked with live frames, in equal shares. So quiet logs took the busiest one's repair | They do so only if the logs need more than the link has |
| Visits that pay for WAL went before all blends, so the blends paid for nothing and more visits were needed | Blends get up to three parts in four |
| Those visits went youngest first, so the oldest debt stayed | A backfill's go first, and then the oldest |
| While any was waiting, the spare's newest WAL got no visit | It does for 8 s after a takeover, and ranks with the blends |

**Tests.** `fleets_test.cc`, `repair_schedule_test.cc` and `SimulatorFleets`.

**What is left.** After a takeover, the spare's WAL needs visits at half of the log's rate or more, beside the blend. With frames of 10 kB, two waves leave room for 1.65 times that rate, and the blend takes 1.05.
So about one such fleet in ten still heals too slowly on six times its log, and 2 of 40 did on eight times. None has had a gap. By the same count, a log at the peak has room for 2.4.
Putting off the debts for 3 s, and taking cheaper waves meanwhile, each mended some of six such seeds and broke others. An expected failure in `fleets_test.cc` shows it, and the seeds do not time such fleets.

About 100 fresh seeds, from 2001 on, had seven failures. One was [a gap that these changes had caused](../joint-waves.md), and is mended. Seeds 2064 and 2100 heal late or warn, as they did before.
In 2015, 2069, 2088 and 2096 a first copy that met a cut was never completed, and two of those failed before too. The one that was traced had been evicted before its round ended. That is open.

About 140 more, from 3001 on, had eight failures with the final code. **Three are gaps: 3003, 3015 and 3108.** All three pass at 7f136a94, where the same faults fall at other times, and 3003 and 3015 fail from e145da45 on. So the changes above may have caused those two, or only have exposed them.
In 3015 the mirror halted 1.6 s after a restart that a flood followed at once, which suggests a wrong claim in a beacon. 3003 had no flood, but a whole sized outage that ended in a restart. In 3108 a flood met a cut, and the halt came 100 s later. None has been traced further.

The seeds' bound for a flood had counted only the link's rate, and two in 120 missed it by a tenth. It now also counts the rounds' window. The manual gives no time for that case.
