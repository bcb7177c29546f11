# History in SQL

## The problem

[History's files](history-by-days.md) hold years, but dashboards, views and grants are written for the plant's tables. A standby's catalogs cannot change, so there is no place for a foreign table or a view.
A prototype rewrote each kept table into `files UNION ALL rows after the cut`, and gave 6,537 equal answers and no wrong one. It answered short if the plant shortened its retention unannounced.

## Early retention

| Option | Outcome |
|---|---|
| Check that the oldest row after the cut is there | One probe, but it misses a retention of some tags or of one partition in the middle, and needs an index that begins with the time |
| Probe each key's oldest row | It fails for a month after an ordinary `DELETE` of a rare tag's only reading, and the keeper would never offer that day to settle |
| Probe a sample of the draft | 256 rows find the loss of 1% of the keys 92% of the time (computed). A promise should not be a chance |
| Count the whole first day after the cut | Exact, but one tag's trend would count up to 100 million rows |
| **Count under the query's own bounds, and the whole slice only if that is short** | Built. It costs the live half a second reading, and fails just where the keeper would dispute |

The count alone would let a late row hide a vanished one, so the earliest time is compared too. The check comes after the files' last row, since a `LIMIT` that they have met is right without it.
The keeper finds such a dispute only when it closes that day, up to a month later. `pack --now` lets the operator settle it at once. Counting every open day at each midnight would take three days of CPU at 300,000 readings a second (computed).

## Other choices

| Question | Choice | Why not the other |
|---|---|---|
| How the scan reads the list | A derived binary index | Seven years of JSON lines are some megabytes, and the extension has no parser for them |
| How it reaches zstd | `dlopen` at first use | Linking would make every standby need it, also in an older system's root. A second library of ours would need a descriptor and a way to pass errors. The decoder has no destructors, so `longjmp` may cross it |
| What the files' half is to the planner | A function's entry, whose paths are replaced | As a second entry of the table, today's constraints and `NOT NULL` would be applied to old rows |
| Cached plans | Each is used once | The prototype's `transientPlan` replans only when the oldest transaction changes, which an idle plant's never does |
| A day with late rows | It fails until it is settled | The rows are known to exist, so an answer without them is short |
| A column that was added with a default | The keeper notes the constant at its next step | The catalog forgets it at a rewrite, or with the last old partition |
| A table that is made again | The list follows columns by name. If one went and another came, the new one is unknown | Closing its files until an operator attaches them would have ended SQL at each change to partitions |
| The setting's name | A hub's own session still reads the mirror's runs under it | Hubs and mirrors of 0.5.1 use that name between them, and are upgraded one by one |
| Rows with future times | Drafted from the day after next on | Drafting today's would dispute a day whenever a clock that is seconds ahead is corrected |

## Speed

[Performance](../docs/performance.md#history) has the table. These are for a year of 150 tags, on 32 cores at a load average of 90 to 160, in ms. Warm figures are the session's CPU time.
Cold ones are wall times, and their builds ran in turn.

A profile of one tag's year had 36% in our decoder, 34% in zstd, 13% in PostgreSQL and 12% in the kernel. A tag with 144 readings a day cost a whole row group of 16,384 in each file.

| Attempt, each on top of the last | One tag's year | The same, cold | All rows, by tag |
|---|---|---|---|
| Plain, indexed rows, in all runs | 62 to 95 | 817 to 1,469 | 1,088 to 1,574 |
| Before | 113, 138, 142 | | 1,222, 1,264, 1,317 |
| A decoder that unpacks by words and copies plain pages | 125, 132, 115, while plain rows took a third longer than in the row above | | 1,248, 1,241, 1,095 |
| Row groups of ten times the root of the file's rows, from 4,096 to 16,384 | 51, 55, 46 | 269, 498, 310 | 1,076, 1,034, 1,179 |
| Reading 32 files ahead for good, once one was slow to open. Not kept | 64, 67, 59 | 545, 232, 228 | |
| In its place, reading ahead only after each slow one | 58, 62, 47 | 218, 186, 207 | |

- The decoder's gain is within this machine's noise.
- Smaller groups made these files 8.8% larger, at 3.4 bytes a reading. Files of over 2.7 million rows, which take the room that matters, are as before. There the footer would cost more than smaller groups save.
- Cold, it is five times as fast as plain rows, and the target is ten. It still opens 365 files, and the warm work alone is half of what the target allows.
- The aggregate misses its target too. 80% of its profile is in PostgreSQL, mostly the hash table of groups, and 16% in the decoder and zstd. So a scan that cost nothing would be about 1.5 times as fast as plain rows.
  To be twice as fast, the scan would have to compute aggregates itself. That was not built.

## The test

Each of these was broken on purpose, and the comparison with the twins then failed: the check for days in doubt; one cut for both halves; the check for a late keeper; keeping SQL functions from being inlined;
policies on the files; the check for early retention; the rows that an operator has kept; and planning anew each time. The last passed at first, since a new partition had ended the cached plan each day.

The keeper's invariants were then broken one at a time, under the test of days in doubt. The last column names the check that failed. Those in bold were added for this.

| Invariant | Break | What failed |
|---|---|---|
| Slices tile time up to the cut | A draft is never closed | **The lists are read line by line**, and a step passed an open slice |
| | The cut moves before its slices are listed | The first packing had not ended after seven minutes, and the run was stopped. The break made it go through each day since 1970 |
| | A slice lacks its first instant | The first packing |
| | Days close three days later | A query was refused as behind |
| | A day that a gap hid is no dispute | A query was answered that must fail |
| | Closed days are not counted again | A short answer |
| | No drafts | A query was answered after an early retention |
| | The last moment before a gap is not read | It survived. Now **a row comes just before the gap**, and the answer was short |
| A file never changes, and is synced and read back first | No sync | **A packing on a disk whose syncs fail** added to the list |
| | No reading back | **A packing on a disk that stores other bytes** gave such a file its name |
| | A closing overwrites its draft | **Each file is held open, and hashed again** |
| No draft goes while its closing lacks a key | Vanished rows are no dispute | A query was answered that must fail |
| | The same for the plant's oldest rows | A short answer |
| | The same across a fork | It survived. Now **a fork takes a single row**, and a query was answered that must fail |
| | Vanished rows are not kept | A short answer |
| | Corrected rows are not kept | **A slice's files had fewer rows than its draft** |
| The vault keeps what the keeper needs, or the status warns | The keeper does not hold the vault | It survived a vault of under a second, since only a later copy lets moments expire. Now **one is sent**, and days were disputed |
| | No warning | **The test waits for it**, and the run was stopped after seven minutes |
| An unreadable list is an error | A table whose index is damaged counts as not kept | **An index is cut short**, and a query was answered that must fail |

## Wrong guesses

- That a setting's show hook runs only when it is asked for. Up to PostgreSQL 15, each reading of `pg_settings` runs it, so the mirror's own session read the history's disk four times a second.
- That a bad disk could be tried just after a crash. If only the step's own line was left to write, the disk damaged the list, and the test failed for no fault of the keeper's.
- That libfaketime could turn a plant's calendar. A postmaster starts autovacuum's workers from a signal handler, where that library gives the true time, for good. Two runs in six then had a commit from 60 days ahead.
- That a policy's functions need only be noted while history is on. A reader can open a cursor first, and turn it on before fetching.

## A sibling that began later

A trial gave a second mirror a history after the plant had dropped a day. The hub asked either mirror, and 4 of 6 answers lacked that day. The options were judged by reading.

| Option | Outcome |
|---|---|
| Have the operator expire the younger's early days | It gave 12 of 12 right answers, but nothing tells the operator to do it |
| The hub prefers the mirror with the earliest day | Routes and balancers would stay wrong, and so would the hub while that mirror is down |
| Refuse any query that reaches before a mirror's first day | `SELECT count(*)` would always fail |
| Siblings compare their first days | One reading with a wrong clock gives both the same first day, with a hole after it |
| **Siblings compare the rows of each day that the younger closed at its first step** | Chosen. It refuses nothing if the plant had dropped nothing, and only the younger ever refuses |

The younger still answers short until it has heard the older once, as when that one is down at its first packing.

A second trial found what this leaves. If the older has already expired all the days that the younger lacks, nothing differs, and a hub gave 1,440 of 1,761 rows where the older refuses.
A hub's join failed in 6 of 12 sessions, since its first scan had tied it to the younger, and a route went to the younger 24 times of 24. One `DELETE` in a closed day between the two beginnings makes the younger refuse every day up to that one.
