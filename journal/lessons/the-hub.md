# Lessons: the hub

A hub parses each query by its own catalogs, and answers from many servers that share no snapshot.

## The hub imitated each plant

**Cause.** It searched a query for anything that some plant might do otherwise. That list covers all of PostgreSQL, so it missed cases and refused sound queries.

**Rule.** [One definition](../one-definition-for-the-hub.md): a hub answers as one PostgreSQL over the union would, and a plant's own code runs on that plant. A test can compare the hub with that union.

- [A hub used its own catalogs for the plant's](../bugs/a-hub-used-its-own-catalogs.md)
- [A hub missed a plant's own casts and types](../bugs/a-hub-missed-a-plants-own-casts-and-types.md)
- [A hub answered by its own version of PostgreSQL](../bugs/a-hub-answered-by-its-own-version.md)
- [A wider column changed another plant's answers](../bugs/a-wider-column-changed-another-plants-answers.md)
- [The check of widened columns guessed types](../bugs/the-check-of-widened-columns-guessed-types.md)
- [The check of widened columns listed what was unsafe](../bugs/the-check-of-widened-columns-listed-what-was-unsafe.md)
- [A hub ignored a plant's cast to text in a concatenation](../bugs/a-plants-cast-to-text-in-a-concatenation.md)
- [A default argument hid a function from a hub's check](../bugs/a-default-argument-hid-a-function-from-a-hubs-check.md)

## One statement saw two moments

**Cause.** Each scan asked a mirror by itself. Later, the scans shared a snapshot, but each still found its tables by the newest catalogs.

**Rule.** [A statement has one transaction on each mirror](../one-moment-for-a-statement.md), and fails if a definition that it uses has changed since.

- [One statement on a hub saw half of a commit](../bugs/one-statement-on-a-hub-saw-half-of-a-commit.md)
- [A call's arguments on a hub saw two moments](../bugs/a-calls-arguments-on-a-hub-saw-two-moments.md)
- [A held cursor on a hub lost rows](../bugs/a-held-cursor-on-a-hub-lost-rows.md)
- [A hub read old rows by new column names](../bugs/a-hub-read-old-rows-by-new-column-names.md)
- [A hub read old rows by new rules](../bugs/a-hub-read-old-rows-by-new-rules.md)
- [A hub saw both sides of a swap of schemas](../bugs/a-hub-saw-both-sides-of-a-swap-of-schemas.md)

## An old survey was believed

**Cause.** The hub learns each plant's catalog at intervals, and a plant can change in between.

**Rule.** Each query checks, in its own transaction on the mirror, what the hub has assumed for it.

- [A hub answered by a catalog that had changed](../bugs/a-hub-answered-by-a-catalog-that-had-changed.md)
- [A hub answered by an enum's old labels](../bugs/a-hub-answered-by-an-enums-old-labels.md)
- [A hub kept a column's old collation](../bugs/a-hub-kept-a-columns-old-collation.md)

## Something that was missing read as empty

**Cause.** A table that a plant lacked gave no rows, and so did a view that a dump skipped. The totals looked right.

**Rule.** An answer is never silently short. [Only the operator can say what a plant may lack](../what-a-plant-may-lack.md).

- [A hub's total lacked a plant that remade a view](../bugs/a-hubs-total-lacked-a-plant-that-remade-a-view.md)
- [A dump of a hub was silently empty](../bugs/a-dump-of-a-hub-was-silently-empty.md)
- [A hub forgot the tables of a historian that was down](../bugs/a-hub-forgot-the-tables-of-a-historian-that-was-down.md)

## One party held up all the others

**Cause.** A single loop, transaction or search served everybody, and stopped at its slowest member.

**Rule.** Give each mirror, filter and table an outcome and a time limit of its own.

- [One answer starved a hub's other logins](../bugs/one-answer-starved-a-hubs-other-logins.md)
- [One failing filter froze every group](../bugs/one-failing-filter-froze-every-group.md)
- [One reader held up all changes of a hub](../bugs/one-reader-held-up-all-changes-of-a-hub.md)
- [One large catalog stopped a hub](../bugs/one-large-catalog-stopped-a-hub.md)
- [A hung directory server kept leavers in](../bugs/a-hung-directory-server-kept-leavers-in.md)
- [Logins to a hung directory filled a hub](../bugs/logins-to-a-hung-directory-filled-a-hub.md)

## We imitated a session

**Cause.** PgBouncer remembers a session's settings and sets them again, and a newer release remembered more. Our code to undo that was never complete.

**Rule.** [Relay a real session](../routed-sessions.md), and delete the imitation.

- [PgBouncer kept the plant's old time zone](../bugs/pgbouncer-kept-the-old-time-zone.md)
- [PgBouncer kept the old IntervalStyle](../bugs/pgbouncer-kept-the-old-interval-style.md)
- [Sessions through PgBouncer lost their time zone](../bugs/sessions-through-pgbouncer-lost-their-time-zone.md)
- [RESET kept a client's first SETs](../bugs/reset-kept-a-clients-first-sets.md)
- [An unused session kept PgBouncer's old time zone](../bugs/an-unused-session-kept-pgbouncers-old-time-zone.md)
