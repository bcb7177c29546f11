# Four seeds that still fail

**Found by** simulator seeds 46,000,001 to 46,036,000. No fix was tried, for lack of time.

| Seed | How it showed | What is known |
|---|---|---|
| 46005883 | A false `two_plants` | The sender came back twice with an old disk, after its clock had run 3 hours ahead, and a receiver came back with an old disk |
| 46029975 | The same | Not traced |
| 46008094 | A halt at a gap whose WAL the sender still had | The mirror's catalog said that it was evicted, and the receiver's mark was lower at that moment, 2 s after an import. The halt would probably have ended with the next catalog |
| 46026907 | A receiver was 2 kB over a quota of 1.5 MB | Probably the fault that `test_quota_of_two_segments.py` shows |

**Test.** `PinnedScenarioTest.SeedsOfOpenBugsAreExpectedToFail`.
