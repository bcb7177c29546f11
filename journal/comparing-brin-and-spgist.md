# Comparing the pages of BRIN and SP-GiST indexes

## The problem

Mirrors compared only tables and B-trees. A BRIN summary or an SP-GiST leaf that was wrong under the right checksum and LSN lost rows for good, and historians index time with BRIN.
A mask that keeps one byte too many is worse, since it withholds that index on every mirror at once.

## The masks

| Page | Compared | Why |
|---|---|---|
| BRIN summaries | Yes, but for the evacuation flag | That flag changes without WAL, as `brin_mask()` says |
| BRIN's meta page | Yes, if `pd_lower` covers its content | One from before version 11 has the range map's trouble |
| BRIN's range map | No | See below |
| SP-GiST's inner and leaf pages | Yes | An empty page is made anew without WAL, but then has no LSN, and such pages are never compared |
| SP-GiST's meta page | No | Its list of pages with room changes without WAL. `spg_mask()` does not show that, since it only compares a page just after its record |

The first plan followed `brin_mask()` and compared the range map whole. But a range map's page has no line pointers, so its content lies between `pd_lower` and `pd_upper`.
From version 15, `CREATE DATABASE` logs each page without that part, and a standby gets an empty map under the plant's LSN. PostgreSQL's fix, fb68198d226 on the branch of 18, is in no release of 18 up to 18.7.
One `CREATE DATABASE` from a template with a BRIN index would have put sound mirrors in doubt. Reading the source found this, and `page_mask_test.cc` fails on 18.6 if the map is compared.

Leaving the map out loses nothing. `brinGetTupleForHeapBlock()` checks that an entry leads to a summary of the range that it asked for, and fails otherwise. An empty entry makes the scan read the range.

A patch now leaves out these pages too, since it leaves out whatever has a mask. The digests of tables and B-trees are unchanged, so a patch from an older sender still fits.

## The soak

Three mirrors compared each other every 4 s, and each base copy. Three writers inserted, rolled back, updated, deleted, summarized, desummarized, vacuumed and reindexed.
The table had three BRIN indexes (minmax, multi-minmax with inclusion, and bloom) and five of SP-GiST (text, quad tree, k-d tree, range and inet).

| PostgreSQL | Plant's checksums | Seconds | Commands | Crashes of the plant, and of a mirror | Base copies | Copied databases | Alarms |
|---|---|---|---|---|---|---|---|
| 14.23 | Off | 240 | 8,541 | 9 and 9 | 10 | 8 | 0 |
| 14.23 | On | 180 | 6,386 | 7 and 7 | 8 | 7 | 0 |
| 18.6 | Off | 180 | 7,546 | 7 and 7 | 8 | 6 | 0 |
| 18.6 | On | 240 | 9,055 | 9 and 8 | 10 | 8 | 0 |

These are minutes, on indexes of about 1,500 pages in all. A difference that needs a rarer path of PostgreSQL could have been missed.
