# A search for revocations evicted a copy

**Found by** a run of the long tests.

**How it showed.** A mirror had just halted at a gap. The plant sent a base copy, and the full receiver evicted it at once. A reseed then waited for another.

**Cause.** A halted mirror reads the WAL beyond its gap, to find revocations. The receiver took each fetch for a need, and no copy displaces WAL that is needed.

**Fix.** A fetch says if the asker will only look at the frames. The receiver keeps no room for such a fetch.

**Cost.** Two more bytes in those fetches, which an older receiver ignores. A copy can displace WAL that has yet to be searched.

**What failed.** We first suspected the sender's schedule of copies. Its log showed that the copy was sent in full.

**Test.** `tests/e2e/exports/test_copy_after_an_import.py`. It shows the bug only if the search lasts until the copy arrives.
