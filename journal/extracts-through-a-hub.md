# Extracts through a hub

## The problem

A `COPY` through a hub should take at most 1.5 times the *floor*, which is the same `COPY` from all mirrors at once. It took about 8 times, since one process does for every row what four mirrors share.
In a profile of that process, PostgreSQL had 49%, spread over decoding, a tuple, its store, the executor and the output functions. The C library had 15% and libpq 11%, mostly for the result that libpq makes of each row.
The wrapper and its meter of memory had 12%, the kernel 9% and TLS 4%. No function had over 5%.

## The attempts

Four historians had 4,030,308 readings of four columns, on PostgreSQL 15. psql took them as CSV in UTC. The five ways took turns, on 32 cores with a load average of about 110, so trust only the ratios.

| Way | Five runs, ms | Median, by the floor's |
|---|---|---|
| The floor | 919, 827, 714, 974, 1,037 | 1 |
| Before | 7,107, 7,146, 5,568, 8,106, 7,224 | 7.8 |
| **The hub writes each row for the client as it arrives** | 5,967, 3,868, 3,446, 4,230, 4,123 | 4.5 |
| The mirrors run the `COPY`, and the hub keeps their lines until all have answered | 1,739, 1,847, 1,430, 1,922, 1,790 | 1.9 |
| The same, and the hub passes the lines on at once | 1,156, 1,217, 1,251, 1,364, 1,110 | 1.3 |

All gave the same lines for a table of 80,000 events, by a sum of checksums. An earlier three runs gave 8.7 before and 5.3 with the writer.

The writer serves a plain `SELECT` too. For 574,308 rows it took 578, 634, 817, 869 and 702 ms, against 902, 838, 982, 1,055 and 985 before, and a floor of 149, 127, 266, 229 and 177. Each of those is the best of three.
It has forms of its own for integers, `double precision` and the times of one day. It leaves every row that needs a quote, an escape or another encoding to PostgreSQL, so it has no second copy of those rules.
What remains is the result for each row, at about 37% in libpq and the C library. libpq gives rows in chunks only from version 17.

## Why the relay is not in the product

**The target is missed.** Only the last way meets it. The prototype of both relays is commit e59823ca, and serves only CSV with no parameter. A whole one needs all of this, which is reasoned and was not built:

- **Lines that have left cannot be taken back.** Today a sibling takes over half way, a conflict with replay is retried, and `allow_partial` leaves a historian out whole. A relay that streams would fail instead, and a slow client would hold a live mirror's query open until replay cancels it.
- **A mirror writes times by the plant's rules for a zone**, which need not be the hub's. So only a zone with a fixed offset could be relayed, and a hub's sessions have the plants' own zone.
- **`COPY` takes no parameters**, so each value that the hub sends in binary would need a literal that no setting can change.
- **libpq does not support `COPY` in a pipeline.** It worked with 15, but a sound way leaves the pipeline, and so needs a transaction of its own.

So an extract's size is still limited by `max_pull`, and its memory by `work_mem` and 8 to 16 kB for each historian. A route relays one historian's `COPY` with no limit.

## The test

`test_extracts.py` compares each message with that for a local copy of the rows, in seven sets of settings and ten of `COPY`'s options. It failed when the writer was made to ignore both a change of the offset and CSV's quote.
