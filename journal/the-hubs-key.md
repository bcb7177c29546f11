# The hub's key

The wrapper first logged in to mirrors with a password in each user mapping. So the corporate side had to know a password of every plant, and a hub could not tell a mirror
from an impostor unless somebody gave it every mirror's certificate. A session's first query of 200 historians also missed its target of 1 s, at 1.1 to 1.3 s.

| Option | Result |
|---|---|
| Relay each person's password | Prototyped. Everybody needs an account on every plant, with the same password |
| A client certificate, and a map in `pg_ident.conf` | Prototyped. Expired accounts got in, and passwords no longer worked from the hub's address. The hub would also have to pin 600 self-signed certificates, each of which changes when a mirror loses its disk |
| A key that the hub makes, with a file for each mirror | Not built. It needs a new command, a new file on 600 mirrors and a procedure for rotating it |
| A key derived from the historian's channel key, as the password of a SCRAM login with channel binding | **Chosen** |

Mirrors have the channel key already, so they need only a list of roles. The existing commands rotate and revoke the key. SCRAM proves each side to the other, and since
the key is the historian's, an address that leads to another historian's mirror is refused, where a password might have worked and given the wrong plant's rows.
The price is that all hubs of a historian have the same key, so shutting one out means rotating the channel key.

## Getting a second secret past PostgreSQL

PostgreSQL has no hook before authentication, and its SCRAM always uses the role's own secret.

| Option | Result, from the source |
|---|---|
| Write `trust` for every reader, and check everything in the hook that follows | One fault in the extension would admit anybody |
| Replace the secret in SCRAM's table of callbacks | PostgreSQL 14 has no such table |
| Log in as a user that cannot exist, and let the hook check the key and rename the user | **Chosen.** Without the hook, the login fails for lack of that role |

The hook then looks the real role up in `pg_hba.conf`, and asks for its password as a login would. So it has no rules of its own to fall out of step, and from then on the
session is an ordinary one of that role.

## Records of readers

The first design sent the records through the pipe that carries sessions' messages to the mirror's process. Whatever was in that pipe would have been lost at a `kill -9`,
and a frozen mirror would have stopped all logins after about 250. Sessions now write to the mirror's own standard error, in lines that are short enough for a pipe to keep whole.

At first, a session ended if the log refused its record. That shut readers out of a mirror whose log is a file on its own full disk, which had served them before.
So records of logins now wait in memory. Only a mirror that records statements still refuses.

## Speed

A random key needs no stretching, so its SCRAM secret has one iteration in place of 4,096. That was most of the hub's work in a login. These are a session's first
query of 200 historians, seven times each and in turn, on 32 cores at a load of about 70, in milliseconds:

| Login | Best | Median | Worst | The hub's CPU |
|---|---|---|---|---|
| A password | 800 | 996 | 1,316 | 857 |
| The key | 295 | 334 | 455 | 247 |

That hub was conda-forge's PostgreSQL 18, with its own libpq and OpenSSL. Debian's 15 took 570 to 790 with the key.
