# A reload to a small quota ended a receiver

**Found by** a model-run trial of the rule that refuses small quotas.

**How it showed.** A reload to 64 MB succeeded, and the receiver then stopped. In a shared process, a reload through that historian's mended file said that no node was running.

**Cause.** Only a beacon tells the sender's quota, and the new node heard its first after the reload had been answered. A node that had failed gave up its data directory, and with it the socket for commands.

**Fix.** The process remembers each sender's last trusted quota, and a reload is judged by it. A failed node keeps its directory between tries, and passes a reload on.

**Cost.** A process that has never heard its sender cannot judge a reload. It stops at the first beacon, as after a start.

**What failed.** The second fault was first put down to an old error given as the answer. That happened too, but only in the moment of the failure.

**Test.** `test_refused_quota.py`.

**Still open.** A model-run trial found two smaller faults that these fixes brought. `tests/e2e/bugs/test_receivers_that_misjudge.py` shows them.
