# Carrying the plant's settings

## The problem

Eight settings crossed. With `search_path = hist, public` in `postgresql.conf` a count was 1,000 on the plant and 3 on a mirror, and
a policy that read `app.tenant` hid a row there and showed it here.

## Where the values come from

Only the last was built. The others were ruled out on reading.

| Option | Judgement |
|---|---|
| `pg_settings` in the sender's session | Shows what is set for the sender's own role or database instead, and lists no custom setting |
| `pg_file_settings` | Shows edits that are not in effect, and misses the command line and the environment |
| `SHOW` on a physical replication connection | `InitPostgres` returns before it applies any role's or database's settings, so this is the server's value in effect. It costs a WAL sender, so it is opened only when `pg_conf_load_time()` has moved |

No SQL lists custom settings, so names are gathered and then tried: from the files, from `postmaster.opts`, from policies and
functions, and from the sender's memory of earlier ones. A line that is deleted leaves its setting in effect until a reload, and an
empty string until a restart, so the files alone are not enough.

## Which cross, and which apply

A list of names would miss the next release's and every extension's. So the sender sends all that belong to a session and that an
ordinary role may read, and the mirror leaves out whole categories by its own catalog. The plant's categories cannot be used, since
they are translated.

PostgreSQL does not say which settings are restricted, and `pg_read_all_settings` hides the difference. The sender looks a second time as
`pg_stat_scan_tables`. A role made for the purpose would do too, but is one more object on the plant. `pg_read_all_stats` would have let
other code come to depend on a privilege that it must not need.

A sender of 0.1.0 leaves a mirror open and `stale`. Closing it would be safer, but the two sides are upgraded months apart.

## Measured

PostgreSQL 15, one lab on a shared 32-core machine at a load average of about 40:

| What | Result |
|---|---|
| The inventory of a stock server | 6,307 bytes, 177 settings |
| Reload to an open session, 30 reloads, with 20 MB/s of WAL asked for, 400 idle sessions and 6 clients reconnecting | Median 0.65 s, longest 1.41 s |

## What failed

- A mirror stayed `live` on old settings after the sender had restarted. The new run began by shipping WAL that the mirror had, the
  inventory rode in such a frame, and the mirror skipped it. It is now repeated where the run passes all earlier ones.
- The test that found this first asked too much: new settings within 2.5 s of the reload, which `live` does not promise, and from a mirror
  that had reopened in silence.
- Pinning our own sessions to each setting's `boot_val` failed on `lc_messages`, whose default cannot be set by a session.
- A survey that failed during a smart shutdown kept its session, and so held the shutdown up.
