# Warnings in first copies

**Found by** twelve runs of `scripts/chaos --first-copies` at `293e402`, at a load of up to 200 on 32 cores. It is open. No fix was tried, and no test shows it.

**How it shows.** The judge takes any warning during a first copy for a false alarm, and six runs had one. No read was wrong.

- Seeds 31000, 31007 and 31008: `replay waits for a restartpoint, since the plant has copied or moved a database's files`.
- Seeds 31005, 31010 and 31011: `role reader is refused in some databases until replay reaches the plant's change to its rights`.

**Cause.** Not traced. The load makes and drops databases while the mirror is over a minute behind, so both warnings may be true: the first of a slow restartpoint, and the second of a database that the plant has dropped.
