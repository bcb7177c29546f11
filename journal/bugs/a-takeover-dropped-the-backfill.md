# A takeover dropped the backfill

**Found by** a model-run trial of the link.

**It showed** as a gap after a cut in a flood, only if there was a spare.

**Cause.** The backfill pushed the live run out of the spool, so the working sender gave way. As the spare it released its slot for repair, and the other had none.

**Fix.** Each sender keeps the record and a slot for repair, and the spare lets go of nothing while its partner has a flood. WAL that is owed counts as WAL that a sender can repair.

**Tests.** `FloodScenarioTest.WhatIsOwedOutlivesATakeover`.
