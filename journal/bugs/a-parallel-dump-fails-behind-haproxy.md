# `pg_dump -j` fails on the ordinary and strict ports

Open.

**Found by** a model-run test of clients.

**It shows** as `invalid snapshot identifier`, with two live mirrors or more.

**Cause.** `balance leastconn` sends the workers to other mirrors than the leader's, and an exported snapshot exists only on its own server.

**Attempt.** With `balance source` the dump succeeded, but eight sessions from one address all reached one of two mirrors. That puts all of Grafana or PgBouncer on one mirror, and
every test of the balancer requires that such sessions spread.

**Why no rule in HAProxy does both.** TLS passes through, so it sees only an address and a handshake. By those, a dump's workers are the same as any other sessions that one machine holds open together.
A stick table that expires does no better: workers connect only once the leader has read the catalogs, which may take minutes.
Nor can another mirror take the snapshot over, since it may not have replayed that far, or may have pruned its rows.

The manual now says to use the audit port, or one mirror's own address.

**Test.** Expected to fail: `test_a_parallel_dump_works_on_the_ordinary_port`.
