# Bounding a reader's memory

## The problem

`work_mem` bounds only what can spill to disk, and a reader may raise it. One `array_agg` over a large table could take all of a mirror's memory. The kernel then
kills a backend, and PostgreSQL ends every session.

## Options

| Option | Why, or why not |
|---|---|
| A memory limit on the service | The kernel still kills, and so restarts the standby |
| The mirror polls its readers' sizes | A query can take a gigabyte between two looks, and an idle mirror should not poll |
| A budget for all readers, counted in `malloc` | It would bound the sum too, but puts the shim on PostgreSQL's every allocation, where it should hold only file I/O |
| **`RLIMIT_DATA` in each reader's backend and parallel worker** | `malloc` fails, which PostgreSQL turns into an ordinary error. Shared memory does not count. It costs two system calls at a login |

The default is an eighth of the machine, so that a query with its two default workers takes under half. A fixed size would be too much for a small machine,
or would fail reports that a large one answered before.

## What is left

The sum is not bounded. Eight runaway processes at once can still use up the machine.
