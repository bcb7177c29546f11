# Ctrl-C was lost behind HAProxy

**Found by** trying the shipped files on real processes.

**It showed** as a query that went on: through PgBouncer once somebody else had connected, and always with libpq 17's cancel calls.

**Cause.** HAProxy sent a cancel request where its machine's latest session had gone. One inside TLS it takes for a new session.

**Fix.** `examples/haproxy-cancel.lua` sends a plain request to every mirror of the port. The others log that it matched no process.
HAProxy now needs Lua, which Debian's has.

**Open.** A request inside TLS still misses. Its first bytes are those of any login. `balance source` would cure it, but puts all of
Grafana or PgBouncer on one mirror, so it was not tried. Mirrors could pass on the requests that they cannot match.

**Tests.** `test_people_who_share_a_role_can_end_only_their_own_queries`. Expected to fail: `test_a_cancel_request_inside_tls_finds_its_query`.
