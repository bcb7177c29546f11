# A gap grew while its export was carried

**Found by** a model-run test of imports beside a busy plant. The operator exported the range that the mirror named. The plant wrote 12 MB meanwhile, and the import ended with "WAL is still missing".

**Cause.** The range ended at a full receiver's oldest WAL. That receiver must evict as much as the plant writes, so the range was too short as soon as it was named.

**Fix.** If the gap ends where the receivers have evicted to, the range also takes in the oldest quarter of what they hold.

**Not chosen.** A receiver that stopped evicting would have to refuse new WAL, and stop the other mirrors. A range up to the present would need the segment that no archive has yet.

**Cost.** Such an export is larger by a quarter of the receivers' WAL.

**What is left.** The range stays as it was first named. If the plant has since written more than that quarter, `import` fails and names the rest, as before.
A receiver that has restarted reports no eviction until its next, so a halt in that time names the bare gap.

**Tests.** `tests/e2e/exports/test_import_beside_a_busy_plant.py`, and `JudgeTest.AGapsRangeTakesInWhatFullReceiversEvictNext`.
