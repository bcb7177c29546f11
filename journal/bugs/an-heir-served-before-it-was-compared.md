# A database from a sibling was served before it was compared with the plant's copy

**Found by** a model-run test of [that comparison](a-siblings-copy-was-never-held-against-the-plants.md). The heir counted 999 rows for 1,000 while a receiver held the copy that showed it.
If that copy had been resumed, it did so for good.

**Cause.** The comparison needed an open database and a restartpoint. And it ignored the digests of left-out pages in any database that was younger than the copy, which cannot tell whether the plant has made a database again since.

**Fix.** A new database from a sibling opens only after the comparison with the newest whole copy at hand, and once its standby withholds what is in doubt.
That needs no restartpoint: a page that the sibling's copy tore fails its checksum, and is passed over. The comparison is repeated after one.
An heir has its sibling's manifest, which names every database that was made since their common copy. So digests count for it as they do for that sibling.

**Cost.** It stays closed for one reading of the copy and of its files, with no limit on the rate. That was not measured. It also waits if the receivers go down meanwhile, or for a restartpoint if a page differs from a recent copy that has no checksums. `pgdiode open` ends the wait.

**Left.**

- Pages that have changed since the copy have no word of the plant's. Nor have the others under the same digest, in a resumed copy.
- Until the first restartpoint, pages whose LSN only a vacuum has moved are not compared, nor are the digests of a copy that ended after the sibling's last restartpoint. To wait would close the mirror for a checkpoint of the plant's, and for good if that is silent.
- A reseed from a sibling does not wait, since its readers would have no answer meanwhile. It takes a sibling only if no whole copy leads to the present.

**Test.** `test_heir_of_a_wrong_page.py`, which also builds a sound heir of a busy plant.
