# A sound mirror called itself damaged

At 6020584 a first copy under ordinary load could end in `damage`, be built again from the same copy, and fail again. One lost write on the plant had every mirror
rebuild each minute. `test_pg_sound_copies.py` has each case.

## Three causes, and not one

We first took all of it for comparing too early. Only the first row is.

| Case | Cause | Rule |
|---|---|---|
| A long copy under load | Its files are ahead of the manifest until replay passes its end, and the standby makes restartpoints before then | Compare nothing until `pg_control` says that it is consistent |
| `CREATE DATABASE` during the copy | The new pages were still in the plant's memory, so the copy had zeros, learned as "not all-visible". Their images in the WAL do not correct that. It shows once a vacuum after a checkpoint ships a catalog's map, since replay of the creation leaves the maps empty | A page's own flag outranks the manifest, and a doubtful bit is cleared |
| A large table is dropped, or cut by a vacuum | The copy had its second file, and the first was gone or short. Replay removed a file that the manifest kept, or the reverse | Leave out any segment behind one that is not full. What still counts of it is in the WAL |

Options for the first, of which only the last was built:

| Option | Verdict |
|---|---|
| Learn the manifest only once the standby is consistent | It reads the database a second time, vouches for whatever happened to it during replay, and needs a checkpoint after the copy's end, which an idle plant never makes |
| At consistency, learn again each file that the WAL made, cut or removed | One more state for a file in the manifest, to describe files that nobody can read |
| Learn at once, follow the WAL, and compare later | Chosen. A page that the WAL does not touch is right as it was copied, and any other is known from the WAL |

For hidden segments, filling the short one up with zeros would also let replay cut them. But a plant can have such a segment left from its own restore, and that would bring it to life.

A copy that replay has not touched is still compared, so a sibling's damage is found before any replay. Files that change during replay cost one more start, since only a stopped
standby can have its pages mended.

## Clearing a bit

A running standby may hold the map's page in memory, and PostgreSQL has no function that clears a bit in recovery. So it takes a restart, and the plant can cause that on all mirrors at once.

| Option | Result |
|---|---|
| Track which bits came in the plant's images, restart only for the others, and leave those to the next start (1375f3d) | Built. We thought that the mirror then equals the plant. It gave 100,000 rows where the plant gave 99,999: the plant skips index entries that it has marked dead, and a standby may not. And the plant's cure, a vacuum, clears the bit without WAL, so the mirror stayed wrong |
| Strip the map's images from the WAL | Not built. The standby would never get back a bit that it had cleared, and a stale map would no longer heal itself |
| Restart for any doubtful bit, in turn | Chosen. It took an effect and 4 kB for each page of a map out of the manifest again |

A mirror says that it is restarting before it asks whether another is, so two cannot both go. A restart is useless while the map's page is newer than the restartpoint, since replay brings the bit back.

## A mistake, or damage?

The next mistake in the manifest will look like damage on every mirror. These were weighed:

| Take it for a mistake if | Why not |
|---|---|
| A sibling has found the same | One script can harm all mirrors alike. Two that found it together would excuse each other for good, and nobody would test it |
| The next database has the same, at any time | So would the same harm, done twice |
| The next database has the same before it has ever opened, in a file that only replay wrote | Chosen. Siblings that found the same wait for that verdict, and stay open |

The price is one more start of the standby in each rebuild, to get a restartpoint as late as the old one, and that mirrors with the same true damage serve it until their turn.
Our first version gave its verdict before it had opened, so the next mirror closed and for a moment none answered.

The test needs a real mistake. Replay skips a record for a page whose LSN is ahead of the WAL, and a plant without checksums logs no image when it makes a page all-visible.
The manifest does not know that, and we have left it so.

Two more first guesses failed. Ruling out a base copy for good after the same damage twice left 3 of 1,500 simulator seeds closed, where it was two true faults; the pause now grows instead.
And a new mirror that found damage in a sibling's copy said that it was rebuilding for it. That sibling then waited for the verdict, and seeded nobody, so neither moved.
