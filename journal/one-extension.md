# One extension, built against PostgreSQL's headers

## The problem

Up to 0.4.0 a standby got two libraries by `LD_PRELOAD`.

- The shim declared about 200 of PostgreSQL's symbols and many layouts by hand, so that one file fitted 14 to 18. It told versions apart by unrelated
  symbols, and nothing would have noticed a field that moved. It took its hooks in 13 constructors, before any extension had loaded, and called
  PostgreSQL's standard functions from them.
- Fast replay used real headers, but ran only where the version and configure strings matched. So each security update turned it off, with one `info` line.

We knew from running plants' real set-ups. No mirror started for Citus ("Citus has to be loaded first") or for pg_stat_kcache, whose place after
pg_stat_statements was lost in a `std::set`. PostgreSQL 19 crashed the shim at its start.

## What was chosen

One extension for each major version, and a shim that knows only the C library. [The manual](../docs/internals/extension.md) describes both.

### Where in `shared_preload_libraries`

| Option | Outcome |
|---|---|
| First, taking its hooks at once | Citus refuses to load. It also drops any earlier hook, so our checks would be skipped silently |
| Last | Citus loads. But when a plant's library fails as it initialises, only the log's text could say which, and it often names none |
| First, taking its hooks in `shmem_startup_hook` | It depends on every library calling the hook before it |
| **First, loading the others itself, and then taking its hooks** | Citus loads, our hooks are outermost, and a counter in shared memory names the library that failed, even by a crash |

The last one deleted the search of the log for a library's name. The first three were reasoned about, and not built.

### How fast replay knows that it fits

| Option | Outcome |
|---|---|
| Version strings, as before | Safe, but off after every update |
| `PG_MODULE_MAGIC` alone | It covers no structure that we use |
| **Have the server decode a made-up page of WAL** | It checks each field that we use by its value, and a run of inserts from end to end |

A block's data follows the array of blocks in a decoded record. So that one pointer gives away the size of both structures, which no exported function does.

### Events with no hook

We hoped to replace `recv`, `epoll_wait` and `kill` with hooks, and found none in 14 to 18.

- A resource manager's `rm_startup` looked right for taking prepared transactions' locks. But it runs after the first check for consistency, which can let
  sessions in, and not at all until a first record has arrived.
- Nothing is called while replay waits for WAL, which is when locks are lent.
- A background worker could ask for restartpoints in place of the background writer. That waits for the worker that is to replace polling by SQL.

So the shim still sees those calls, but only passes them on. The extension decides, with PostgreSQL's own variables.

### JIT

A report over 365 partitions compiled for 20 s, heeded no cancel request meanwhile, and so made a live mirror restart its standby. `jit = off` in the
configuration would yield to a role's setting or a `SET`, and would differ from the plant in `SHOW`. A `jit_provider` that does not exist turns JIT off for
every session, silently. An audit mirror keeps JIT, since it may wait.

## What else came of it

- The wait for room in the table of locks was part of fast replay. It now calls the stock redo function instead of imitating it, and works on PostgreSQL 14 too.
- `pg_current_snapshot()` no longer builds PostgreSQL's private structure. It calls the stock function under a copy of the snapshot whose list of transactions is filled in.
- Linking with `pg_comp_crc32c` would have kept the whole extension from loading in a server that was built for newer processors, which lacks that symbol.
  It is looked up at the start instead.
- Each symbol that the extensions import was checked against the headers of 14.5, 15.0, 16.0, 17.0 and 18.0, and is declared there.
- As one translation unit, a version compiles in about 2.5 s, and needs no link-time optimisation.

## Lag at peak

`scripts/bench-lag --dir /var/tmp/lab --receivers 1 --mirrors 2 --spool-mb 2048 --seconds 45 --seed 8601` ran on an idle machine of 32 cores,
in turn on 0.4.0 and on `64487bf`, which also has the other fixes since 0.4.0. Every answer was right. No difference is beyond the runs' spread.

| | 0.4.0 | With the extension |
|---|---|---|
| p50, ms | 11.1, 10.8, 11.1 | 10.9, 10.5, 11.1 |
| p99, ms | 296, 297, 290 | 286, 295, 297 |
| Cores of one standby's replay | 0.33, 0.32, 0.34 | 0.34, 0.32, 0.34 |
