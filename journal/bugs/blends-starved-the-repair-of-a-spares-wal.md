# Blends starved the repair of a spare's WAL

**Found by** a model-run test that checked a record of clients' requests.

**How it showed.** A spare took over during a cut of 10 s. Under a steady load, the hole was still open 240 s later.

**Cause.** What a sender stored as the spare is in no blend, so only visits repair it. Blends always went first, and one was always due.

**Fix.** While such visits are due, they and the blends take turns, with equal bytes. The same holds for a backfill.

**Cost.** After a takeover on a busy link, blends have half of their bandwidth while those visits are due.

**What failed.** Nothing else was tried.

**Test.** `DutyTest.WhatTheSpareHeldIsRepairedThoughBlendsFillTheLink`.
