# Files that forbid

**The problem.** One loader gave the same answer for a damaged record as for a missing one. That suits a cache, but some records exist only to forbid, and damage or a full disk lifted them.

| Option | Outcome |
|---|---|
| Tell damage apart, and forbid everything | Safe, but one wrong bit costs a rebuild or an operator's visit |
| A ballast file that is removed when the disk is full | Another writer can take the room first |
| A spare file that is written and renamed | Needs the room again after each save, and does nothing against damage |
| Two padded copies, overwritten in place | Chosen. It gives the room and survives one damage, and only the loss of both forbids everything. Release 0.6.0 reads the first copy |

None of the others was built. A save costs two more syncs, and a mirror keeps about 400 kB more.

**What forbidding everything means.** A mirror builds a new database. A hub does not start, and says which files to remove. A node whose `keys` are damaged starts only if its key file is older than that record's creation, since the record can then have known no other.
A plain refusal was the first plan there, but a node must come back by itself when all its files have rotted.

A file system that copies on write may refuse even an overwrite. If a new doubt cannot be saved, the list is therefore cut to nothing, which counts as damage until a save succeeds.

**Left as they are.** A mirror's blank `notes` order no reseed and prove no descent, so they permit nothing. A receiver's `roll` and `findings` and a sender's `ledger` still count as lost when they are damaged.
