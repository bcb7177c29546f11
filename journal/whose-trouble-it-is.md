# Whose trouble it is

## The problem

[Asking as a reader](asking-as-a-reader.md) made every failed probe a fault of the mirror. But all mirrors share the plant's roles and
databases, and the balancer ends the strict port's sessions on a mirror that is not `live`. So one expired password in a side database
took the strict port from everybody. So did a full server, and two cancelled probes in a row.

## The rule

A mirror's state is about its data, and whether the server answers. One function, `SetbackIn()`, sorts every failure of our own logins and
queries. A conflict or a lock says nothing, a full server is answering, and a slow one is `catching_up` for a minute.

When is trouble everybody's? Only the last option was built.

| Option | Judgement |
|---|---|
| Never, if the plant set it | Simplest, but a mirror on which every query fails would pass its health checks again |
| No answer in any database with a grant to a reader by name, as before but for all rather than any | A database that is read through `PUBLIC` or `pg_read_all_data` has no such grant, so a side database could still be the only one that counts |
| No answer in any database that has a table | Needs no guess about rights, and errs towards staying up. It replaced a recursive query on `pg_shdepend` |

HAProxy's `maxconn` was meant to keep a mirror from filling. It counts for each backend, and two backends share each mirror, so it never
could. It is gone: PostgreSQL refuses the newcomer with a clear error. With 40 strict and 900 ordinary sessions on two mirrors, and more
strict ones until both were full, no session ended (`test_full_mirrors_refuse_only_newcomers`, with `--full`).

## Slow restarts

Two mirrors on one virtual machine were killed or stopped in a loop, under 1 MB/s of load, on a disk capped at 150 and then 50 operations
a second. The old code halted once in 21 restarts, for 3.4 s, when its own login timed out. The new code did not in 16, most of them at 50.
So few restarts prove little. The hint to reseed never came up there. It did at once when the walreceiver was made to wait for a library,
and a standby that has yet to ask for WAL now gets 20 s rather than 1.5.

## What heals

| Fault | Chosen | Not built |
|---|---|---|
| Files in `/dev/shm` are removed | Restart when `/proc` shows that a mapped one is deleted | Restart on the log's words, which a reader can forge. `dynamic_shared_memory_type = mmap`, which puts parallel queries' memory on the disk |
| `chmod -R g+rwX` | Put back three modes, each second. The group could otherwise reach the superuser's socket | A hint alone |
| The first superuser loses `LOGIN` | Use the oldest that has it. The open session says which that is where replay stands, and the sender names one for a fresh start | Log in as a member and `SET ROLE`, which has no reserved connection |

A fresh start far behind the plant may not know the role that the sender names. It replays until it does, but says `halted` if that takes over 10 s.

## Wrong guesses

- To cancel a probe on purpose, the test locks a catalog and vacuums. At first nothing was cancelled: the lock takes a transaction ID, which
  keeps the vacuum from removing anything newer. The rows must die before the lock, and an older transaction must hold the mirror's snapshots back.
- The first slow-disk runs had the plant on the same capped disk, and showed only that it was down.
