# A key file from a backup destroyed a vault's key

**Found by** a model-run trial of the operator's tools. The key machine was restored from before a rotation, and the key was rotated again. `site apply` then overwrote the last copy of the secret that opens the vault.

**Cause.** An enrolment lists earlier keys without their secrets, and a new file was compared with the old one only by ids and states.

**Fix.** No delivery or reissue replaces a file that has a secret which the new one lacks, and a running node refuses such a file and says so. `enrol` itself cannot refuse, since a lost enrolment leaves a key without a secret too. A file that is copied by hand still overwrites the old one, but the node then never lists the new key, so the plant is not told to forget its own copy.

**Tests.** `delivery_test.cc`, `key_watch_test.cc`.
