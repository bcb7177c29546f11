# The test of GIN scans timed out under load

**Found by** a run of `.ci/run --full`, in which three of its five cases gave up after 60 s of waiting for the scan to begin.

**Cause.** The test was wrong, and not the mirror. It slowed its search with 30,000 tags, so that the plant could vacuum and insert meanwhile.
PostgreSQL sets such a scan up in time that grows with the square of the tags, before it reads the first page. On a busy machine that took over a minute.

**Fix.** The search has 2,000 tags, and the test stops its process while it has one of the doomed leaves pinned. So the plant's work now always falls inside the scan.
Before, a search that ended early passed unnoticed. The assertions are the same.

**Cost.** None to the product. A case takes 15 to 20 s.

**Test.** `tests/e2e/snapshots/test_gin_pages_used_again.py`.
