# Rights by report

## The problem

[The first rule](who-may-enter-where.md#revocation-ahead-of-replay) took a deleted row of `pg_shdepend` for a revocation. On 6020584,
all eleven readers in `test_every_kind_of_lost_right_shuts_its_reader_out_behind_an_audit` went on reading, and a transaction that
revoked and granted the same ended the audit. A deleted row is a step of a command. What matters is the state after the commit.

## Options

Only the last was built, in ea36d1b.

| Option | Outcome |
|---|---|
| Ask a current sibling | A site may have only an audit mirror, and at a gap no sibling is current |
| A digest of each reader's rights | It cannot tell a grant from a revocation, so each new table would end every audit |
| The sender compares two readings, and names who lost | Tiny, but blind to what changed while it was down, and a spare sender remembers nothing |
| A logical decoding message | It writes to the plant, and any role can forge one |
| All rights in the inventory | 32,000 bytes do not hold a thousand tables, and each change makes mirrors check their settings again |
| For each object, its holders and the position at which they held | Chosen. The mirror asks its standby the same query, and compares |

Each entry is true by itself, so nothing depends on order, on the sender's memory, or on a report being complete. A dropped object has no
entry, and so takes nothing. An entry is void once replay reaches its position.

## What needed care

- **The position.** One taken after the query would call a grant that the query missed a loss. One taken before it may precede a revocation that the
  query saw. So it is taken before, and each change is sent again with the next reading's position.
- **Earlier mirrors** read any bytes after the notes as `earlier`, and would have seen a fork. zstd passes over a skippable frame, so a piece travels in one.
- **Passwords.** The sender cannot read `pg_authid`. A commit lists exactly which roles it alters, so that part still comes from the WAL.
- **An earlier sender** reports nothing. If no report follows a change of the catalogs within 5 s, the memberships that the commit lists count, and the status warns.
- **The plant's load.** Asking every second would cost a session for each database. The sender already reads every commit, which names its
  database if it changed a catalog. That is only a hint of when to look: everything is read each minute anyway.
- **A move into a closed schema** changes no privilege. The mirror could look up the schema's entry, but that may be void or missing. So each table and
  function lists who may use its schema, and stays true by itself. The price is that a grant on a schema sends all its objects again.
- **A new membership** changes nothing on the table whose policy it brings, and that table's entry has long been void. The sender therefore reads and sends again,
  after any change of memberships, the tables with a restrictive policy on a named role. `FORCE ROW LEVEL SECURITY` was first such a restriction on the owner, which
  would have shut out a reader who joined the owning role. It is now the loss of the owner's permit.
- **A database that the sender may not enter** shows only in `pg_shdepend`, which never names the first superuser. There a drop by that role cannot be
  told from a revocation. We chose the false alarm over the leak.

An older test revoked from a team a table that all readers had by default privileges. Its reader lost nothing, and now stays. The table is now private.

## Measurements

PostgreSQL 15 on a virtual machine of 8 cores, one run each, with 412 readers and 22 MB/s of WAL. Replay stood behind an audit. After each pause of 50 ms, a transaction
revoked and granted the same, and made and dropped a table. Ten readers then lost a table, one after another. The audit outlived both runs.

| Tables | The plant's queries in one reading | From `REVOKE` to the session's end |
|---|---|---|
| About 15 | 20 to 40 ms | 0.7 to 1.3 s |
| 20,000 | 240 ms | 3.8 to 6.5 s |

The second row is the sender's rest of 20 times the reading, so it grows with the catalogs while DDL goes on.

## Grants on catalogs of passwords

On 6020584 an open session read `pg_shadow` between the grant's replay and the next routine check. Such a commit is now held back like a change to a dangerous
function. `VACUUM` names the same tables in its commit, and must not end every session. So for a table, the commit must also change `pg_shdepend`.
A grant to `PUBLIC` does not, and still waits for the routine check.
