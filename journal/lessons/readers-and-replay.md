# Lessons: readers and replay

A standby's readers are unknown to its primary. These bugs are where that gave a wrong answer, or where our guards against it did harm of their own.

## We guarded against what the plant does too

**Cause.** PostgreSQL reads rows by the snapshot, and catalogs as they are now. We took that for a fault of the mirror, and each guard left another way past it.

**Rule.** [The plant is the reference](../the-plant-is-the-reference.md). A mirror steps in only where the plant would have consulted the reader. The guards in these notes have been deleted.

- [An older report had newer functions, labels and policies](../bugs/an-older-report-had-newer-definitions.md)
- [An older report had newer columns and constraints](../bugs/an-older-report-had-newer-columns-and-constraints.md)
- [Names that a migration leaves to others](../bugs/names-that-a-migration-leaves-to-others.md)
- [A running query took up a newer function or label](../bugs/a-running-query-took-up-a-newer-definition.md)
- [Two ways past the check of SQL functions](../bugs/two-ways-past-the-check-of-sql-functions.md)
- [The check of names failed and slowed reports for nothing](../bugs/the-check-of-names-cost-too-much.md)

## The plant spared its own readers, and the WAL did not say so

**Cause.** A rebuild, a summary or the reuse of an index page is safe on the plant because of its readers' locks, pins and snapshots. No conflict is logged for a standby.

**Rule.** That list is finite, so take it from PostgreSQL's source. Each statement asks its own snapshot whether it can still be answered.

- [Old snapshots read rebuilt tables](../bugs/old-snapshots-read-rebuilt-tables.md)
- [BRIN and hash indexes forget rows that an older snapshot has](../bugs/brin-and-hash-indexes-forget-rows.md)
- [A GIN scan followed a page that was used again](../bugs/a-gin-scan-followed-a-page-used-again.md)
- [Deleted rows came back in a scan of an index alone](../bugs/deleted-rows-came-back-in-a-cursor.md)
- [Two kinds of imported snapshot pass the guard for rebuilds](../bugs/imported-snapshots-pass-the-guard.md)
- [Reports that began during a migration, or before a drop, missed rows](../bugs/reports-begun-in-a-migration.md)

## The mirror waited for its own standby

**Cause.** The mirror held WAL back until a query had answered. That query waited for a catalog's lock, which only the held WAL would release.

**Rule.** Nothing that frees replay may need SQL. [Observe through shared memory](../a-worker-observes-the-standby.md), send signals directly, and give any query that remains a way out.

- [The mirror waited for its own standby](../bugs/the-mirror-waited-for-its-own-standby.md)
- [The mirror's own login waited for a catalog](../bugs/the-mirrors-own-login-waited-for-a-catalog.md)
- [A restartpoint needed a login](../bugs/a-restartpoint-needed-a-login.md)
- [An audit could not be ended behind a locked catalog](../bugs/an-audit-could-not-be-ended-behind-a-catalog.md)
- [A deaf client could not be ended behind a locked catalog](../bugs/a-deaf-client-could-not-be-ended-behind-a-catalog.md)

## A refusal was swallowed

**Cause.** A mirror's refusal was an ordinary error. A function's handler, a library or PostgreSQL itself caught it and went on with a wrong value.

**Rule.** An error that the plant would not have raised must reach the client, or else end the session.

- [A function's handler hid an error that only a mirror raises](../bugs/a-handler-hid-a-mirrors-error.md)
- [A handler hid a mirror's cancel, or a refused write](../bugs/a-handler-hid-a-cancel-or-a-refused-write.md)
- [A handler hid a mirror's own time limit](../bugs/a-handler-hid-a-mirrors-time-limit.md)
- [The memory limit misled libxml2](../bugs/the-memory-limit-misled-libxml2.md)
- [The memory limit changed a time zone](../bugs/the-memory-limit-changed-a-time-zone.md)
- [A segment that could not be opened hid its rows](../bugs/a-segment-that-could-not-be-opened-hid-its-rows.md)
- [A missing time zone passed for bad input](../bugs/a-missing-zone-passed-for-bad-input.md)

## The machine was not the plant's

**Cause.** Locales, time zones and libraries are files of each machine. Only their versions were compared, or only some of them.

**Rule.** [Whatever has not been compared fails the queries that depend on it](../what-has-not-been-compared.md).

- [An edited locale sorted otherwise, unseen](../bugs/an-edited-locale-sorted-otherwise.md)
- [A newer extension gave other rows](../bugs/a-newer-extension-gave-other-rows.md)
- [Some files of time zones were not compared](../bugs/zone-files-that-are-not-compared.md)
- [A `live` mirror had the settings from before a gap or a copy](../bugs/a-live-mirror-had-old-settings.md)
