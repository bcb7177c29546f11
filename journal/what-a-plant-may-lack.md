# What a plant may lack

## The problem

A hub read a table that a plant lacked as empty. To tell "never had it" from "is making it again", it kept a file of known tables, and failed for 24 hours after a loss.
That gave short answers without a word in four ways:

- One of four Ignition gateways had another driver's number in its tables' names. Totals had three sites.
- After the 24 hours, a lost table counted as empty. With an empty `data_dir`, it did at once.
- `historian = 'H1'` for `h1` asked nobody.
- A column that was `text` on one plant and `integer` on another was left out of the view. `tag IN (SELECT tag FROM alarms)` then meant the outer `tag`, and gave 100 rows for 3.

## Tables

| Option | Verdict |
|---|---|
| Warn | Dashboards and most drivers hide warnings |
| Remember for ever which plant had which table | It misses the gateway, which never had it, and two hubs would disagree |
| **Fail, unless the configuration lists it** | Chosen. No clock and no disk decides |

Only historians that are asked count, so `WHERE historian = 'north'` needs no configuration. Names take asterisks, since Ignition makes a table every month.
A historian that lacks the table is asked for it as usual, and its "does not exist" becomes the hub's error. That also reads a table which is a partition on only some plants.

An upgrade must not close what a hub has served. Three ways were considered:

| Option | Verdict |
|---|---|
| Fail from the upgrade on, and say so in the changelog | Every dashboard over such a table breaks |
| Keep the old rule while the configuration has no `may_lack` | The default would stay unsafe, also for new sites |
| **Take over exactly the pairs of historian and table that the old file read as empty** | Chosen. Each warns the reader and the status, and ends when the plant gains the table or the configuration lists it |

The plan was to delete the file altogether. That was a wrong guess: it also gives a hub the tables of a historian that is down at the start.
Without them, a shared view of such a table fails, and can take all other SQL files with it. And a column that only that plant has would mean an outer table's again.
So `last-survey.json` keeps the survey, with no times in it. Losing it makes no table count as empty.

## Columns

New columns reach plants one by one, so failing would break `SELECT *` during every roll-out. A column that a plant never had is null, with a warning.
One that the hub has seen there fails, with no time limit. A plant's `pg_attribute` keeps no name for a dropped column, so a hub with an empty disk cannot tell the two apart, and warns.

A column whose types conflict could have been shown as `pgdiode.opaque`, which would keep `SELECT *` working. But a driver would get `'1'` for 1, and a composite of nulls would not be `IS NULL`.
So it is declared, and any scan that uses it fails. At first its type was `pgdiode.opaque`, which has no equality. An SQL file with `SELECT DISTINCT *` then failed, and could take all other files with it. It is now `text`, so only that view fails.

A table can be a partition on another plant, and no survey lists partitions, since they come and go daily. With `may_lack`, or after an upgrade, the hub took that plant to lack the table, found it at each query, and failed for good.
The survey now asks for the partitions whose names some plants have as tables, and for no others.

A table with over 1,600 column names among the plants is still left out, with a warning. No PostgreSQL can declare that union. Showing 1,600 of the columns was weighed, but `SELECT *` would then be short in silence, and a missing name could mean an outer table's column. Such a table can be read by a route.

## Historians' names

The check is made before planning, on constants that are compared with a value which can only come from the column `historian`.
In the scan it would come too late: the planner has by then put parameters and the values of local tables in their place, and a prepared statement would fail or not by its plan.
Views outlive substations, so `retired_historians` lists names that still count. A site file fills it from `retired = true`.
