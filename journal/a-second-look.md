# A second look at wrong answers and false alarms

New inputs were tried on PostgreSQL 14, 15 and 18, by somebody who had written none of the checks.

| Tried | Outcome |
|---|---|
| 100 s of eight kinds of writer (partition moves, multixacts, prepared transactions, `COPY FREEZE`, concurrent indexes, rewrites of catalogs, new databases), with two mirrors, a scrub every 7 s and a copy every 25 s | No alarm, no restart and no rebuild |
| The plant's disk loses writes to a table, its index and its map, with three mirrors | All stay open and right, and blame the plant |
| 20 ways to name a time zone whose rules differ | The same answer or an error, but for `pg_timezone_names`, which leaves the zone out |
| `ALTER ROLE ... SET timezone` to such a zone, and a login at once | **852 for 948** |
| 16 more ways to lose a right behind an audit, and 18 changes that take none | Two are missed: a move into a closed schema, and a new membership that brings a restrictive policy |

## A setting that is rejected here

The mirror tried such settings once a second, so a session that began in between only got a warning. The commit can be recognized, since it
invalidates snapshots of `pg_db_role_setting`.

| Option | Verdict |
|---|---|
| Look more often | A smaller window, but a window |
| Treat it as `ALTER ROLE`, and end sessions first | The commit does not name the role, so every session would end |
| Hold the commit, pause logins, replay it and try the settings | Done. The gate already does that for grants |

## Three failures that came once

| Failure | First guess | Cause |
|---|---|---|
| A mirror halts after its own spool rots (seed 9008462) | | Lost WAL was fetched again only if the standby or the digest needed it, and not for the anchor. Later changes to the sender shifted that seed's draws, so a unit test holds the case |
| A zeroed `pg_subtrans` is not found | The ratchet had yet to engage | Probably the test. It knew a stamp by its change time alone, which a large file of the same restartpoint shares, and large files are stamped before small ones are read. It was not reproduced |
| The test of a crash inside a large record hangs | | The test froze the session that clears WAL for the sender: 1 run of 15 failed. With the sender frozen in its place until the record stands still, none of 50 did |

## A live mirror that nobody could reach

Chaos seed 7107 flipped a bit in the secret of a mirror's own TLS key. OpenSSL's check of a server's key compares only the public halves, and the mirror's
probe uses no TLS. So it was `live` while every handshake failed. The two halves and the certificate's signature are now checked at each start.
