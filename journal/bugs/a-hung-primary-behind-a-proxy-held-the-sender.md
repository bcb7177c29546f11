# A hung primary behind a proxy kept the sender from the new one

**Found by** a model-run test of failovers, which reproduced a known issue. With `sslmode=disable`, the sender still said "an earlier login is still unanswered" 50 s after the proxy had turned to the promoted standby.

**Cause.** One unanswered login held back all others to that address, so that they could not pile up behind a database's lock. Without TLS, a hung server looks the same as that lock.

**Fix.** Logins are held back by server, and not only by address. A physical WAL sender enters no database, so the sender uses one to learn which cluster and timeline are at the address now.

**Cost.** Up to three logins can wait at a locked database, where one did.

**Test.** `test_the_sender_follows_a_proxy_away_from_the_old_primary`.
