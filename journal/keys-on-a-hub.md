# Keys on a hub

## The problem

A hub shows each table as a view, and a view has no keys. So tools could suggest no joins, and `GROUP BY historian, id` with another column failed with 42803, although frameworks write that.

| Option | Verdict |
|---|---|
| A partitioned table with a foreign partition | PostgreSQL allows it no primary key |
| An empty table with real keys, which a hook replaces by the foreign table | `\dt` would list it. But any way past the hook reads no rows, in silence |
| Only a row of `pg_constraint` | The parser goes by it, but JDBC and ODBC look for an index in `pg_index` |
| **Make the key for an empty partitioned table, and give its rows in both catalogs to the view** | Chosen. That table has no files. The planner never sees a view, so nothing relies on the key but the parser |

A key is shown only if every plant with that table has it. A family has none, since its members' keys do not hold across them.
A mirror is sent a subquery in each table's place, which has no key. So the columns that depend on the key are added to the groups before the query is cut.

That splits a key's group if two of its rows differ, where the plant gives one group with either row's values. So no key is shown that some rows need not obey:
that of a parent with inheritance children, other than TimescaleDB's chunks, or of a table that another plant has as a partition.
At first, prepared statements and temporary views went on splitting groups after a plant had dropped the key. They now fail once the hub has followed.
Until it had, which took up to 10 s, any such query still split them. So a statement whose `GROUP BY` rests on a key now has each mirror check that key.

| Where to check | Verdict |
|---|---|
| With the digests of the plants' definitions | They are checked before the scan has its lock. A scan that waits for the very commit that drops the key would pass |
| Have the mirror's parser accept the same `GROUP BY` | It needs no right to a catalog, but passes a new inheritance child, and goes by the present catalog where the rows are of a snapshot |
| Take any row's value, and assume no key | PostgreSQL 14 and 15 have no aggregate for that, and the plant itself refuses the query once the key is gone |
| **A query of `pg_constraint` and `pg_inherits` after the scan, in its transaction** | Chosen. Only such statements pay for it. A role that may not read `pg_constraint` must name all columns |

## Comments

Any role of a plant can read its comments, and any person can read a hub's. At first a person who was mapped to only one plant saw the comments of all.
A catalog cannot answer by person, so a comment is now taken only from a historian at which every person has a role, and whose `pg_description` is open to `PUBLIC`.

## Types that drivers do not know

Npgsql reads no base type that it does not know, such as `pgdiode.opaque`. A domain over `text` would be read, but would also compare as text.
So the type stays, and only the description of a result names `text`, whose forms it has. ODBC therefore gives `money` as text. The true type would be wrong where plants differ in `lc_monetary`.
