# First copies of many historians filled the sender's memory

**Found by** a model-run trial of 200 historians on separate machines.

**It showed** as about 1 GB where a sender may take 512 MB, and as copies that their plants broke off.

**Cause.** A copy that is owed took no turn, so all 200 were read at once, each slowly and with buffers of its own. Each historian also kept its own tables of time zones, and the room of its largest backlog.

**Fix.** Only [a few copies are read at once](../the-memory-of-200-historians.md), equal tables are kept once, and a cutter gives its room back.

**Open.** With 200 historians the sender still passes 512 MB.

**Tests.** `ReadingTurnsTest`, `InternedTest` and `test_memory_of_a_shared_sender.py`.
