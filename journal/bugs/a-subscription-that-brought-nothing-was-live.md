# A subscription that brought nothing was live

**Found by** model-run trials of the link, and of what the code assumes of PostgreSQL. Mirrors were `live` beside a worker that kept failing late in a batch, a table that was never copied, and after each start of the sender. They were `stale` beside a subscription that had replaced another, and beside one that was disabled on purpose.

**Cause.** A worker counted as sound if two looks saw it. `pg_subscription_rel` was never read, and each connection began afresh. Given an OID, `pg_stat_get_subscription` returns only the first worker.

**Fix.** See [when a subscription is current](../current-subscriptions.md).

**Tests.** `subscription_progress_test.cc` and `test_staging_cluster.py`.

**A false alarm of the first fix.** It wanted a new keepalive at two looks in a row. A model-run trial with a batch every 2 s kept its mirrors stale. Two within 4 s now do.
