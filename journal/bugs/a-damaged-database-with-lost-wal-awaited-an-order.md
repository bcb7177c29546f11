# A damaged database with lost WAL awaited an order

**Found by** simulator seed 77001130.

**How it showed.** A damaged mirror stayed closed beside a new database that was ready, and asked for `pgdiode reseed`. There was no gap or fork.

**Cause.** The old database proves the new one by coming to the same run. Its disk had lost WAL that no receiver had in that run, so it could not move.

**Fix.** A primary that has run on since it had the damaged database's WAL is proof too, once the new database is live and no fork has been seen.

**Cost.** None. If the primary has restarted too, the order is still needed.

**Test.** The seed in `pinned_test.cc`.
