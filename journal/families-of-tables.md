# Families of tables

## The problem

Ignition makes a table for each driver and month, and drops old ones. On a hub, each was a table of its own, which only some plants had.
A view in an SQL file could unite them, but it named the tables of the hub's last survey. So when one plant dropped November, the fleet's query of December failed.

## Who lists the members

| Option | Verdict |
|---|---|
| The survey lists them, and the hub keeps a union | It is up to 10 s old. A new member's rows are then silently missing, and a dropped one fails the query |
| The hub sends the last list that it saw, with a check that it still holds | One round trip, but each session needs a list for each mirror, and a way to write a question again in the middle of its retries. Not built |
| The mirror's extension replaces a placeholder by the union | One round trip. But the checks of types, collations and enums are the hub's, and would be written twice. Not built |
| **Each scan asks for the members, in the transaction that then reads them** | Chosen. It takes one more round trip, and needs no state |

The list is read by the scan's snapshot, so it is of the same moment as the rows. PostgreSQL then finds each name as it is now, and the existing check for redefinitions catches a name that has passed to another table.
A member that is gone by then gives an error at parsing, and the scan begins again. To tell that from an ordinary table that the plant lacks, an attempt compares its list with that of the attempt before.

Members are grouped by their columns, and only one of each group is checked. So seven years of months cost one check.

## Which members a condition on time needs

| Option | Verdict |
|---|---|
| The month in the name, or Ignition's `sqlth_partitions` | Unsound. Nothing on the plant keeps a row in the table that they name |
| Only PostgreSQL's own planner | Sound. But it scans a small member whole, and a nested loop probes every member for each tag |
| The mirror remembers each table's least and greatest time | It would serve members with no index. It needs a count of writes in replay, which is the critical path, and a first scan of every member. Not built |
| **The two ends of an index, read while planning** | Chosen. They act as a `CHECK` constraint would, and PostgreSQL's own prover refutes it |

Each row that the snapshot sees is in the index by the time that it is read. Dead rows only widen the bounds. A member that is passed over stays in the plan's range table, so its rights are checked.

## Figures

One plant on PostgreSQL 15, with Ignition's columns and indexes, on a loaded machine. The query joins the tags to one member's span of time and groups by tag. Each time is the best of 15.

| Members | Through the family, ms | That member by its own name, ms |
|---|---|---|
| 12 | 12 | 14 |
| 84 | 30 | 10 |
| 1,000 | 700 | 20 |

The mirror still parses and locks every member, so the time grows with their number. A plant with a table for each day will feel that after some years.
While a plant replaced a family's only member every 20 ms, all of 1,869 queries gave the right total.
With 1,000 members, `max(t_stamp)` failed on a mirror with 16 MB of shared buffers, since the merge pins pages of every member.
