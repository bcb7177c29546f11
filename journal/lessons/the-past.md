# Lessons: the past, exports and proofs

A vault or an export is used long after it was made, when nobody can make it again. So a fault must be found when it is written, or refused when it is read.

## The past showed what is hidden today

**Cause.** The code listed the kinds of view, policy and function that were unsafe, and opened all others.

**Rule.** List what is proven safe, and close the rest. A closed object fails the query, and does not vanish from it.

- [The past showed rows that were hidden since](../bugs/the-past-showed-rows-that-were-hidden-since.md)
- [A function read a closed table in the past](../bugs/a-function-read-a-closed-table-in-the-past.md)
- [A materialized view kept its owner's old rights](../bugs/a-materialized-view-kept-its-owners-old-rights.md)
- [The past kept a policy's old setting](../bugs/the-past-kept-a-policys-old-setting.md)
- [A new role got its namesake's rows in the past](../bugs/a-new-role-got-its-namesakes-rows-in-the-past.md)
- [A narrowed function counted as unchanged in the past](../bugs/a-narrowed-function-counted-as-unchanged.md)
- [A report of the past was silently short](../bugs/a-report-of-the-past-was-silently-short.md)

## A check compared a thing with itself

**Cause.** A drill compared a restore with its own indexes, and `verify` judged each file, pass or period alone.

**Rule.** Compare with an independent source, such as the plant's signed copy. Each piece must name its neighbours, so that a missing one shows.

- [A drill passed wrong rows](../bugs/a-drill-passed-wrong-rows.md)
- [Snapshots lost committed changes](../bugs/snapshots-lost-committed-changes.md)
- [Verify missed rot across segments](../bugs/verify-missed-rot-across-segments.md)
- [Verify missed a first or last period](../bugs/verify-missed-a-first-or-last-period.md)
- [Verify called half a copy complete](../bugs/verify-called-half-a-copy-complete.md)
- [`verify` passed a rotten spool whose disk had gone](../bugs/verify-passed-a-spool-whose-disk-had-gone.md)

## A restore stopped at the wrong point

**Cause.** Some records act before their commit, commit times can go back, and some spellings of a time have two meanings.

**Rule.** Stop at the end of the last transaction by that time. Refuse a moment that is ambiguous.

- [A restore replayed past its moment](../bugs/a-restore-replayed-past-its-moment.md)
- [A later lock refused a quiet moment](../bugs/a-later-lock-refused-a-quiet-moment.md)
- [A span began inside `DROP DATABASE`](../bugs/a-span-began-inside-drop-database.md)
- [A small step of the clock hid commits](../bugs/a-small-step-of-the-clock-hid-commits.md)
- [Restores took ambiguous times](../bugs/restores-took-ambiguous-times.md)
- [A restore had the settings of another time](../bugs/a-restore-had-the-settings-of-another-time.md)

## A restore took its settings from the wrong time

**Cause.** It used those of the base copy, or the last ones, or a few of its own. Replay needs the most that any moment needed, and the result needs the last.

**Rule.** Work the settings out from the WAL that is replayed, in one place for all kinds of restore.

- [Restores failed after a lowered limit](../bugs/restores-failed-after-a-lowered-limit.md)
- [Restores failed with large WAL segments](../bugs/restores-failed-with-large-wal-segments.md)
- [Restores erased commit times](../bugs/restores-erased-commit-times.md)
- [A rebuilt plant lost its checksums](../bugs/a-rebuilt-plant-lost-its-checksums.md)
- [A restored directory lacked the plant's settings](../bugs/a-restored-directory-lacked-the-settings.md)
- [No machine could rebuild a plant whose glibc was updated after the base copy](../bugs/no-machine-fitted-a-plant-whose-glibc-was-updated.md)

## An export left WAL out, or signed the wrong WAL

**Cause.** It trusted a directory's files, or the nodes that happened to answer.

**Rule.** Sign only what a digest proves. If any node knows of later WAL, fail unless the operator asks for a partial export.

- [An export signed an archived segment that it could not check](../bugs/an-export-signed-a-segment-that-it-could-not-check.md)
- [An export signs a segment that another server has overwritten](../bugs/an-export-signed-a-spliced-archive.md)
- [An export for a plant left out commits that some node knew of](../bugs/an-export-for-a-plant-left-out-known-commits.md)
- [An export left out commits beyond a hole](../bugs/an-export-left-out-commits-beyond-a-hole.md)

## A loss looked like expiry

**Cause.** A file that was missing or unreadable was taken for an old one.

**Rule.** Delete a thing only when a later, sound one takes its place. A copy of a vault never deletes or overwrites.

- [Expiry took what it could not read for old](../bugs/expiry-took-unreadable-for-old.md)
- [The advised copy of a vault erased itself](../bugs/the-advised-copy-of-a-vault-erased-itself.md)
- [The advised copy mixed vaults](../bugs/the-advised-copy-mixed-vaults.md)
- [A late mount reset the vault's age](../bugs/a-late-mount-reset-the-vaults-age.md)
- [A vault vanished with the `data_dir`](../bugs/a-vault-vanished-with-the-data-dir.md)
