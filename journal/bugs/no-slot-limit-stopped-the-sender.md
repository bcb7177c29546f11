# With no limit on slots, the sender stopped and its slot filled the disk

**Found by** a model-run test of the plant's settings and of failovers.

**How it showed.** When `max_slot_wal_keep_size` was lifted, the sender stopped reading and left its slot. And a standby that had never
been given the limit was refused at its promotion, so its WAL was recycled. `check` had passed it.

**Cause.** The one answer to a missing limit was to refuse, and `check` looked only at the writable host.

**Fix.** Only a sender that has shipped nothing refuses. Any other goes on, holds its slot and its partner's to the last limit that it
saw, and makes a new slot a temporary one. `check` looks at every host.

**Cost.** A temporary slot keeps no WAL between two connections.

**Tests.** `test_the_slot_keeps_no_wal_without_bound_when_its_limit_is_lifted`, `test_a_plant_that_followed_the_guide_loses_no_wal_at_a_failover`,
`test_the_sender_goes_on_when_the_slot_limit_is_lifted_and_says_so`, and `plant_session_test.cc`.
