# The past through a hub

## The problem

A question about last Tuesday needed an operator, a shell on the vault's machine and a free port, for each site. That server refused the hub, so people with a corporate account could not read it.
Its `now()` was today's, so a view of recent rows gave none where the plant had shown 200. Each month that Ignition had pruned needed its own `--allow`.

## Choices

The losers were not built, except for a prototype where that is said.

| Matter | Chosen | Rejected, and why |
|---|---|---|
| How a person names a moment | In the database's name | `SET pgdiode.as_of` would have to move a session to another server, and Grafana cannot run `SET` |
| How the hub asks | By a login at the live standby, which checks its key and the role as for any route | A port and a protocol of its own, as the prototype in Python had, need their own authentication. The hub must not have the key of the nodes' channel |
| When that login waits | At its first `ReadyForQuery` | Within the login's transaction it would hold a snapshot, and replay would wait for it or cancel it. Polling by SQL would fill the log of statements |
| How the hub reaches the server | On a port of its own | A second relay in the live standby needs no port. But the session would end with each restart of that standby, and would reach the server by the private socket, where all are trusted |
| Where a server runs | In a process of its own | As threads of the mirror, a crash or a leak would be the mirror's, and its priority could not be lowered as a whole |
| How a server ends | Always by `SIGKILL` and a sweep | A clean stop saves nothing here, and would be a second path that a crash never takes |
| Who parses the time | The mirror | In the server's process, two spellings of one moment would not share it, and a typing mistake would cost a place |
| Memory | One budget for all sessions, as on a mirror, and a watch for many small ones | A control group needs delegation, which a service in a container may lack. The watch alone came first, but it can only end a session, and not fail a query |
| Who may | Whoever has a route | A second grant would add little: today's rights already decide what is read, and `past.servers = 0` turns it off |

## The clock

| Option | Outcome |
|---|---|
| Replace `now()` | It misses `CURRENT_DATE`, `'yesterday'`, `age()` and TimescaleDB's planner, which read the transaction's start directly |
| Freeze `gettimeofday()` in the shim | No timeout would fire, and `pg_sleep` would never end |
| Shift `gettimeofday()` | `now()` would drift from the moment, so two runs of one report would differ |
| **Set the transaction's start** | Chosen. It has to be repeated at each way into SQL, since no hook runs at that start |

A stopped clock is also a way to old rights. A policy such as `USING (until > now())` counted as going by the row's own columns, and with the old clock it would show a row whose time has run out.
So a view or policy that reads the clock proves nothing, which closes such a table in the past.

## Snapshots by volume

A snapshot was due after 15 minutes or 20 GB of WAL, and is now due after 2 GB. The vault also rested for a minute after each, in which a plant at its peak writes 3 GB, so a busy one now rests for 5 s.

| WAL, MB | In the vault | Its snapshot |
|---|---|---|
| 501 | 76 | 80 |
| 507 | 80 | 56 |
| 2,073 | 308 | 151 |

That is about 40 MB for the index pages that keep changing, and 5% of the WAL. For 20 GB it comes to 4.5 GB in place of 4.1, which is an extrapolation.

The guess was that the worst moment would then replay a little over 2 GB. It had 4.3 GB, and took 33 to 46 s at a load average of 145. The plant's checkpoints were 2.2 GB apart and spread over nine tenths of that,
so each snapshot began 2 GB before it could first be used. No schedule cures that. A snapshot that starts at the mirror's last [waypoint](waypoints.md) would, and has not been built.

## Traps

- A server reads the key file once, so it went on taking a hub's revoked key. A change of keys now ends it.
- Removing an idle server's files took 2 to 19 s on a busy disk, and the next moment waited for that. A single thread in the background only moved the wait to the moment after.
- `plpgsql.h` redefines the domain of error messages. The extension is one translation unit, so a function could then catch the refusal of a closed table and go on to a short total. An existing test found that.
- A port that is found free and then given to PostgreSQL can be taken in between. The mirror now binds it exclusively, allows reuse afterwards, and holds it for the server's life.
- After a crash, another moment's server can have the port that the hub was just given. So each server reports a random ticket.
- A `+` in a URL is a space, so `14:03+01` arrives as `14:03 01`. That is refused with `%2B` as its hint.
- `localtime` was taken as a zone's name, and meant that of the mirror's machine.
