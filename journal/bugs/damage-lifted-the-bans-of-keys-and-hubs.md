# Damage lifted the bans of keys and hubs

**Found by** a model-written review of the design.

**Cause.** A damaged `keys` forgot revocations, a damaged `keeper` gave inherited pages a vote, and a damaged `last-survey.json` let a lost column read as nulls. Neither that nor `known-members.json` had a checksum.

**Fix.** The first three are [bans](../bans.md), and `known-members.json` has a CRC.

**Tests.** `test_lost_tables.py` and `test_durable_files.py`.
