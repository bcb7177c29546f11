# A record's blocks are found by id

## The problem

On 18.6 a report lost a row through a BRIN index, on live and audit mirrors, in 8 runs of 8. The mirror took a heap record's last block for the old row's page.
PostgreSQL's commit f581fa729d8, in 17.11 and 18.6, adds the visibility map's page to the first change of an all-visible page, and adds it last. The deletion was filed under the map's block number.

## The options

| Option | Result |
|---|---|
| Take the last block of the main fork | It cures this record, and leaves the next assumption about positions in place |
| **Look blocks up by id, as `XLogRecGetBlockTag()` does** | Chosen. Ids are what PostgreSQL's own replay relies on, so a minor release cannot change them. `RecordBlocks` no longer offers access by position |

## What else assumed a shape

The history of the branches 14 to 18 was searched for changes to what a record registers. That commit is the only one that adds a block.

| Place | Finding |
|---|---|
| Deletions, for BRIN and hash indexes | The fault |
| A hash bucket's compaction | It took the first block, which can be 0, 1 or 2. Only the relation was used, so it was right |
| A sequence's record | It was parsed by hand and expected no page image, which `wal_consistency_checking` adds. It now goes through `RecordBlocks` |
| The manifest | Right, since it skips the map's fork. Its one use of a position is now by id |
| Fast replay | It took the highest id for the old row's page. That only chose what to prefetch |
| The WAL packer | It takes the first block of an insert or an update. Ids ascend and block 0 is always there, so it is right, and its format stays |
| The gate and the lookout | They read commits and locks, which name no block |
| Index-only scans | They take a newer LSN on the map's page for a bit that was set. The same commit moves that LSN as a bit is cleared, which costs time and no answer |
