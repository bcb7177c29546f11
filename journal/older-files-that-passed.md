# Older files that passed

## Pages that the model gave up on

The manifest took a page "as it is next found" in three cases. An older version put there first was learned as the truth.

| Case | Now |
|---|---|
| Blocks 0 and 1 of a hash index's delete, move and squeeze | Block 0 is only ever locked. Block 1 always gets the LSN, but for a squeeze on 17 and later that moves no tuple and no link, which the record says |
| A compressed image under 256 bytes, which might be of a blank page | It is read. In pglz and LZ4 all is zeros if the literals are, so neither needs a decompressor |
| An extension's resource manager | As before |

To find others, the calls that read a block and those that set an LSN were counted in every redo function of 14 to 18. Outside the hash index, each
difference is a choice between making and reading a page, or a record that has only images. In 18, only hash records use `REGBUF_NO_CHANGE`.

The first test passed on the faulty release. The first change after a checkpoint logs the page whole, and that was foreseen. It takes two vacuums.

## Small files

We guessed at races. Then each kind of small file was put back in turn, with the mirror down and running, and the largest hole was no race.
`pg_filenode.map` ends with its own CRC-32C, and the CRC-32C of such a file is a constant. The manifest had the same digest for every version of every map.
It now keeps the bytes.

| What else passed | Rule |
|---|---|
| The newest word of `pg_multixact/offsets`, which only some minor releases write | Once a file has had it at rest, it must keep it |
| A file that was checked while part of it was unsettled, and earned its stamp | It is checked again at the restartpoint |
| What is unsettled, under a running standby, and `pg_subtrans` | The `Ratchet`: an LSN only rises, and a log only fills. A restart mends it, so nothing is rebuilt |
| The visibility bit of a page that is never settled | The bit is settled when the record that cleared it is |
| Two kinds of segment of `pg_commit_ts` | The commits that the WAL gives are compared, and the rest must have the CRC that it had |
| `pg_internal.init` | Removed whenever it is found |

The ratchet waits until replay has passed all that the standby had before its start, since replay writes older images over newer pages.
A restart for `pg_subtrans` keeps the mirror closed until the transaction with so many subtransactions ends, as any start would.

For `pg_internal.init`, a changed inode or an old modification time would be cheaper signs, but a plain `cp` into its empty place shows neither.
Removing it costs one connection 7.6 ms in place of 4.7 (medians of 40, on 15), at most every two seconds in each database.

Free space maps, and an older `pg_control` under a running standby, still pass. No answer depends on the first. The server rewrites the second from memory, or else the next start finds it.
