# Telling a renewed account from a revoked one, ahead of replay

## The problem

While an audit holds replay back, the mirror reads on in the WAL so that a revocation need not wait. A commit record names the roles whose rows changed, but not how.
So every `ALTER ROLE` counted as a revocation, and renewing an auditor's expiry date ended the audit. Sites renew accounts routinely.

## Options

| Option | Why, or why not |
|---|---|
| The sender reports each role's expiry and limit | It cannot see a password. One command can renew the date and replace a stolen password, and that would pass for harmless. Senders of 0.4.0 would not report it either |
| Replay up to the commit and read the new row, as the gate does on a live mirror | Replay is what the audit is holding back |
| Judge by the length of the record's unchanged prefix | The first change after a checkpoint carries a page image and no prefix, and that is the usual case for a rare command |
| **Rebuild the new row from the record, and compare it with the row that the standby has** | It covers images, moves to another page and several changes in a row. It costs about 170 lines |

## The rule

A role is spared only if the last commit that names it wrote rows for it, and each equals the replayed row but for a later expiry or a higher connection limit.
Anything unknown counts as a revocation, as before: a deletion, a row whose predecessor was not seen, or a rewritten `pg_authid`.

The page images needed real decoders for pglz and LZ4. They replaced two that could only tell a page of zeros.

The test has five renewals and ten changes that must still end a session, under each kind of WAL compression.

## What is left

Two transactions that alter roles at the same time can still end a renewed role's audit, since updates are assigned to commits by their order in the WAL.
