# The sender asked one server and streamed from another

**Found by** a model-run test of failovers and upgrades.

**How it showed.** When a deposed primary booted again, a `live` mirror took its time zone, revocations never arrived, and both senders
worked. After `pg_upgrade`, the new copy named the old version.

**Cause.** Each connection took the first writable host of `conninfo` by itself, and the inventory outlived its server.

**Fix.** `FindPrimary` chooses once for each stream, and passes over a server that is on an older timeline or can commit nothing. Every
other session goes to that address, and checks when the server there started. The monitor, the rights and the roster belong to an
`Escort`, which lasts for that life of the server. A sender joins the roster only on a server that is in service.

**Cost.** One more session at each reconnection, and one more query in each session. With a spare, both senders keep to 1% of the link
while the synchronous standby is away, since that server cannot be told from a deposed one.

**Tests.** `tests/e2e/histories/test_deposed_primary.py`, `test_the_copy_after_pg_upgrade_builds_a_mirror_of_the_new_version`, and `plant_session_test.cc`.
