# Copies that resume, and patches that cost what changed

## The problem

A copy was one tar stream. A restart of the sender or the primary at 85% began it again, and a mirror that restarted threw away what it had built.
A gap of one minute cost a whole copy and twice the mirror's disk. Each plant was also read in full every day, whether or not that paid.

## One mechanism

A piece may leave out pages and give their digest, and the reader checks that against what it has. A later pass of a first copy and a patch
for a gap then differ only in where the reader's pages came from. Every pass is a complete `BASE_BACKUP`, with its own label and its own WAL,
so nothing has to forge a `backup_label` or follow WAL across sender runs.

| Decision | Other options | Why |
|---|---|---|
| A pass is a run of its own, and names its parent in every frame | Append to the same run after a restart. Receivers would not change at all | A sender restored from a snapshot would sign two contents for one symbol. Reasoned, not built |
| | Give all passes one time, and list them in the first frame | A receiver could not tell whether it holds enough of them, so `can_seed` would lie |
| The basis takes the place of the WAL digest | A new frame version | Copies left those 32 bytes zero, so stored ones read as tar with no migration |
| The listing comes last | The mirror remembers the paths that it has seen | That is 3 MB to save with each step of progress, for 100,000 files |
| Work is done in `building/` | In `db-N`, with a marker file | A failed try at a sibling clears `db-N`. And renaming `pgdata` into `building/` is the marker: it is one step, and no code starts a server there |
| Under 1 GB, a gap is followed by a whole copy | Always a patch | Only a whole copy serves empty mirrors and those that refuse, and it takes seconds |
| A patch begins again if interrupted | Resume it too | Its second pass would build on pages that are only stored, and a patch is small |

## What was not obvious

- **A clean stop does not flush a standby.** With no new checkpoint record it skips the restartpoint. So a patch's base is the redo point of the
  last checkpoint that was shipped, and the mirror asks for a restartpoint. The first test passed without that, since its rows were older than the first copy.
- **The standby runs during the check**, and may write a page after it was read. Files whose stamps have moved, or were under 2 s old, are checked again after the stop.
- **All-visible is outside the digest**, and without checksums it moves no LSN. A piece carries those bits.
- **Hints can outlive a commit.** A pass may read a hint of a commit that a failover then loses, with no fork in what was shipped. So a piece counts
  for the next pass only once the log has been shipped past the commits of its time. In a patch, `pg_xact` is compared, and pages that are newer here than the base lose their hints.
- **A later pass poisons an earlier one.** If the earlier turned out whole, it would open at its own end over newer pages. The mirror starts afresh then.

A second reading found five ways round those rules:

| Fault | Rule |
|---|---|
| A later pass wrote for up to 500 ms before the notes named it, so after a kill the earlier one could still be finished over its pages | A later pass is on record before its first write |
| A mirror writes pieces that the sender does not count yet. Their hints outlived a failover if the next pass left the page out | As in a patch, a page that is newer here than the base loses its hints |
| The check after the stop compared only digests, so hints and all-visible bits that the standby wrote meanwhile stayed | It settles those files again |
| A file that a patch did not write to was not synced, though the standby may just have written it | Every file is |
| A pass read a file that `CREATE DATABASE` was copying. The next left out the rest of that MiB, which looks old, and every mirror refused | The sender counts pages, and a piece that has grown goes whole |

## What each change gains

From `scripts/bench-copies`, on 8 cores and 800 Mbit/s, under 1 MB/s of WAL.

| Change | Before | After |
|---|---|---|
| Passes: a copy's frames when the sender is killed at 90% of 5 GB | 90% more, by construction | 6.6% more |
| Patches: a gap with 1% of 14 GB changed | A whole copy | 1.0% of one |
| Noting the manifest's tags as pieces pass: closed for a patch of 2 GB | 2.4 s, and growing with the database | 1.0 s, and 1.4 s at 14 GB |
| Building only on frames that have left: longer wait for a mirror, after a kill | 25 s, at 2 GB | 5 s, at 5 GB |

The last row's first version counted a piece once it was durable. That saved 0.6% of the frames, but those that had not left came only
after the repair of everything before them. Its two runs differ in more than size: the first also shipped the WAL of its own loading.

## Wrong guesses

- The sender's `copy_bytes` seemed the measure of a restart, and showed a saving. Queued frames leave as repair, which it does not count.
- A first copy seemed to run at a third of the link. The benchmark had not made a checkpoint, so the sender was shipping the loading's WAL.
  Sampled each 2 s, a copy takes 93 to 97 of the link's 99 MB/s, with its thread at up to 98% of a core. A faster link would need packing on several.
- After a power cut a mirror built from the old whole copy, beside a patch that fitted, because it had not yet heard that it was at a gap. It now waits for that.
- fmt's `{:?}` looked like the safe way to quote a bad path. The fuzzer's first run showed that it aborts on malformed UTF-8.

## Guards

Each was switched off once. These failed `test_pg_patches.py` on 14, 15 and 18: digests, `pg_xact`, pages with no LSN, all-visible bits, sizes,
the listing, new databases, and the restartpoint. Leaving out visibility maps did not, probably because `TakeIn()` clears bits that no page bears out. A unit test holds that
rule, as it does those for hints, rot, links, the second check and overtaken passes.

Eight mirrors were frozen at eight steps of a patch, and the machine's unsynced writes dropped. All came back with every table equal, and passed `amcheck`.

## What is left

- Without access to files, every pass reads the whole plant. So a restart saves bytes and no reading, and a sender that dies more often than a reading takes never finishes.
  Reading by `pg_read_binary_file` would cure both, but needs a forged label and a watch on `full_page_writes`. It was not built.
- Repair fills whatever the link has spare. Counting that, a restart costs 21% (sender) or 39% (primary) more bytes until a mirror is live, since that comes later.
- A copy larger than 5/16 of the sender's spool is sent and repaired once before it can be evicted, so 5 GB took 49 s in place of 34.
- A page older than a patch's base keeps its hints, and one may tell of a commit that the files of `pg_xact` do not show yet. That matters only if the plant
  lost that very commit, in a fork that the gap hid.
- A mirror's proof by the plant skips resumed copies and patches.
