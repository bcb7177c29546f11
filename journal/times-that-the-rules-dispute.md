# Times that the hub's and a plant's rules dispute

**The problem.** A hub took the name of its time zone from the plants, and used its own machine's rules for it. Corporate machines get new tzdata long before plants do.
A model-run trial gave the hub other rules, and its daily totals were 253, 828 and 47 where the plant's were 276 and 852. Nothing warned.

**The options.** None but the last was built.

| Option | Why not |
|---|---|
| Treat any difference like different names | Most releases of tzdata change only some year long past, and each would fail every query of a time |
| Give the hub the plants' rules, as a mirror has them | Plants are updated at different times, so they can disagree among themselves. That case would need the last option anyway |
| Make PostgreSQL's own zone fail in the disputed spans | It has no hook there, and `timestamp2tm` does not expect a failure |
| Check each time that the zone is applied to | Chosen |

**The design.** A mirror shows its offsets from 1800 to 2099 as a setting, and the survey takes them. Each session compares them with its own zone's, since each process loads zones by itself. Then there are three checks.

1. A literal or a parameter is read again in two zones a day apart. If the results differ, it depends on the zone, and must not lie in a disputed span.
2. Every built-in function that reads the zone is `STABLE` and takes or gives a `timestamptz`. The planner's hook wraps the times that go into and come out of such calls. It does so only while a dispute exists, so other plans are unchanged.
3. The offsets that are sent to mirrors have holes at those spans, where their SQL already fails.

**What is left.** A `timestamptz` that is only shown has the hub's offset, and is the right instant. The frame of a window with `RANGE '1 day'` is not checked, nor is an SQL function that returns rows and is inlined in a query with no part.
A change of the plant's rules counts once the hub has followed it. A mirror of 0.6.0 shows no rules.

**Wrong guess.** The mirror's list `named_zones` looked like the zones that it refuses, so that the survey could pass over those. It is not, and the mirror now looks the zone up without raising the error.

**Test.** `tests/e2e/hub/test_rules_of_a_zone.py`.
