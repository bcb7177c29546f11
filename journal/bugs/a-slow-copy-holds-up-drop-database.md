# A slow base copy holds up DROP DATABASE

**Fixed later**, by [the second way below](a-slow-copy-held-up-drop-database.md). Found by reading PostgreSQL's source, and shown by a model-run test that gives the sender 6 MB/s from the primary.

**Cause.** Within a file, a backup looks at its signals only when it sleeps for `MAX_RATE`. In the source of 15 and 18 there is no other check, and a blocked
write heeds only a request to end. A backup that is slower than its limit never sleeps, and the limit cannot be changed once it runs.

**Weighed, and not built.** The only thing that a client can do then is to hang up.

| Way | Why not |
|---|---|
| Give the copy up when a command may wait | The role sees only a lock on `pg_database`, which a long `CREATE DATABASE` holds too. A slow plant that runs such commands more often than a copy takes would get no copy |
| The same, and ask next time for half of the rate that was measured | The likeliest fix. It needs that rate to outlast the attempt, and a disk whose speed varies would drive it ever lower |
| Always ask for a low rate | Every sound plant would pay for it |

**Test.** `test_a_slow_copy_does_not_hold_up_drop_database`.
