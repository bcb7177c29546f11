# The fleet page on a slow connection

## The problem

With 100 historians the page fetched 211 kB a second. At 400 to 750 kbit/s it said that its server was lost for 28 to 96% of the time.

## The options

| Option | Outcome |
|---|---|
| Send only what has changed | Not built. The server would need state for each screen, or the page a way to merge and to recover |
| Ask less often on a slow connection | Not built. The page would then show old states as the present for longer |
| **Send only what the overview draws, round it to what can be seen, and deflate it once for each snapshot** | Kept. 200 historians take under 40 kB, and a browser test runs at 400 kbit/s. The three parts were not measured apart |

## The order of rows

Sorting by exact age would swap historians that were cut off together at every refresh, since their ages jitter. So ages count only as they double, and the file's order decides the rest.
