# A vault waits for repair after a fork

**The problem.** An end-to-end test lost the moments since a fork, once, under load. A base copy came on disks, and the vault began its second period there one second before repair closed a hole in the new history. The vault's wait for repair was judged by the mirror's database: up to its tip, and in runs that could continue it. A halted database is of the abandoned history, so the vault never waited.

**Options.**

| Option | Verdict |
|---|---|
| Lift the limit at the tip | Not built. The new runs stay foreign to the halted database, and WAL of the abandoned history hides holes at the same positions |
| Wait while the sender holds the byte before the copy's run | Not built. It also waits where an earlier hole can never close |
| Judge in the plant's present history, and wait only if repair can join the last period to the new one | Chosen: `IsInRepair()` |

A beacon promises all WAL that is not yet sent, without end. So only WAL below its `flushed` counts, and only for 10 minutes. Otherwise a plant with a dead fibre, which sends disks, would never get a new period.

**Not covered.** The vault does not wait for the end of the abandoned history beyond what its mirror has, nor for WAL that the plant wrote during a cut which still lasts. [Late WAL](wal-that-comes-late.md) later closed both, and cut the 10 minutes to 10 s.

**What failed.** At the lab's usual rate, a hole of 24 MB was closed within 1.5 s, and the first test passed without the fix. It now repairs at 20 Mbit/s.
