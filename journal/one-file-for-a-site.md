# A whole site from one file

## The problem

By the manual of 0.4.0, 14 substations with three receivers and four mirrors each took about 868 commands, 112 TOML files, 112 key files and 770 lines
of HAProxy configuration. Adding one restarted the shared sender and receivers, and reloading HAProxy ended every session.

## Options

Only the chosen ones were built. The others were dropped for the reasons given, and have no figures.

| Question | Chosen | Dropped |
|---|---|---|
| How one service runs many nodes | It writes each node's ordinary file and runs the ordinary programs as children. Every operator's command and every setting then works unchanged, and a crash stays with one mirror | All nodes as threads of one process, where one crash ends every historian's sessions. Generated systemd units, which need root for each change |
| Ports | Each historian has a `number`, and each kind of port has a block of 1,000 | Its position in the file, which moves. A hash of its name, which collides: among 14 names and 1,000 places the chance is 9% |
| HAProxy | A process for each historian | One process. Its reload must end the old process's sessions within 0.5 s, or the strict port would break its limit of 5 s |
| One mirror for each client | A consistent hash of the client's address | A stick table. Two balancers would disagree, and after a rolling restart the clients would stay on the mirrors that came back first |
| Reaching the other machines | `ssh`, with the file and the keys on standard input. Every machine tries the file before any stores it | A channel of our own, which would be a second way to become root on every machine |
| Commands | A Unix socket | Files in `commands/`. They could be taken out of order, and an error had to fit in a file's name |

## Figures

`pgdiode site check` takes 0.19 to 0.21 s and 44 MB for 1,000 historians with 8,000 services.

`pytest --long -s tests/e2e/sites -k fourteen` follows the guides for 14 historians, each with three receivers, four mirrors and a balancer, and then adds a
fifteenth while the others commit. That takes 39 commands, or 40 with a hub. The count leaves out the link's own set-up, and making people on the plants.
Its fibre has 100 Mbit/s and no loss. These runs were on 32 cores that other work had overloaded:

| Run | Load average | The others' p99 before, while and after the fifteenth joined | Until it was live |
|---|---|---|---|
| No hub or vaults | 50 to 170 | 1,079, 390 and 645 ms | 44 s |
| With both | 40, rising to 120 | 98, 804 and 1,240 ms | 89 s |
| With both | 100, rising to 540 | Stopped after 500 s, some time after the fifteenth was added | Unknown |

In the two runs that ended, none of the 14 had a node restarted or a session ended. The lag follows the machine's load, so these runs do not show whether the
fifteenth changes it. A calmer run gave 30, 48 and 30 ms.

The test then gained two more intervals of 25 s. One has ten reloads of the sender and of every corporate machine, with no change. In the control, a like historian
starts in a lab that shares only the processor. Each cell has the others' p99, and how many of the 32 cores were busy, with other work too:

| Before | Ten reloads | Control | The fifteenth joins | After |
|---|---|---|---|---|
| 29 ms, 16 | 27 ms, 17 | 29 ms, 17 | 31 ms, 23 | 150 ms, 31 |
| 27 ms, 15 | 23 ms, 13 | 25 ms, 12 | 30 ms, 13 | 30 ms, 13 |

The others lost no packet. So a reload costs them nothing, and joining cost 2 to 5 ms beside the control, which is about what calm intervals differ by. The control is
live in 4 s and the fifteenth in 20 s, so the control probably does less work. The reload's lock is on no commit's path, and the link's and the socket's are held only to add an entry.
One effect is by design, and this lossless fibre cannot show it: while any base copy waits for the link, no historian gets early waves, so a commit in a burst waits up to 70 ms longer.

## The status, declared once

`src/ops/status/fields.cc` lists each field with its type, help and metric. Nodes still fill in their JSON by name, as they read settings by name, and `/status` serves only what
is declared. A getter in each declaration would have saved that second mention, but every node would have needed a structure with a member for each field. That was not built.
The list showed two fields that the manual had never described.

## What was not foreseen

- Landlock keeps a mirror's PostgreSQL from writing in `commands/`, but not from connecting to a socket there. So the socket has a random name, in a directory
  that the server cannot list. `/proc/net/unix` shows the name under which a socket was bound, so it is renamed afterwards.
- A receiver's own service had `CPUWeight=1000`. In one service with the mirrors it would have lost that, so the receivers' process gets a niceness of -15.
- With one command on each side, the sender starts before any receiver has its keys, and the first copy comes through repair.
- Debian resolves a machine's own name to 127.0.1.1. So a machine whose `address` is a name listens on every address.
- Asking whether `[link2]` exists had counted as asking for all its keys, so a misspelt one was ignored. Declaring the settings showed that.
- HAProxy first logged to the standard error that all children share, and set it to non-blocking. A mirror could then have lost records of its readers
  whenever the journal fell behind. It now logs to `/dev/log`.
- The trial at first only parsed each node's file. A wrong address, port, directory or `bin_dir` passed it, and then stopped the nodes. It also ran outside
  systemd's sandbox, where a directory can be writable that is not so within. The running service now makes the trial.
- The trial at first stored the keys, so a refused change left secrets on machines that never needed them, and an old file could replace the last copy of a key.
- Restarting the service for an upgrade stopped all its mirrors at once. A mere reload would have left the old program reading the site file. So the service
  now executes the new program in place, and keeps its children. The price is that a changed unit waits for the next full restart.
