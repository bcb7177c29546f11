# Checking release 0.5.0

A site of 0.4.0 must upgrade with no gap, what is stored must go on opening, and each new parser must survive bad input.
These checks ran at or before 5b006694, on a machine of 32 cores that was often overloaded by other work.

## Formats

| New or changed since 0.4.0 | Fixture |
|---|---|
| Page map, vault | `version-1.pagemap` and `version-1.vault`, the only two that had one |
| `export --for-plant`, the hub's key | `v5/` |
| Stand-in checkpoint, the enrolment that `prepare` writes | `v5/real/`. Only the stand-in's header and CRC are read, since the rest needs a server |
| The page map's undo, a sibling's pass and manifest, the ledger's backfill, a rebuilt plant's handover, the inventory's new fields | `v5/samples/` |
| Messages for the restart queue, seeds, imports, forwarded fetches and pages; the site file and its delivery; a hub's file, directory and login | `v5/samples/` |
| The control socket, a site service's handover | Literals in `control_test.cc` and `children_handover_test.cc` |

The logbook and a copy's pieces have kept their formats. A hub runs `initdb` at each start. The short-lived `snapshot-outcome` has no fixture.
`v1` to `v4` are unchanged, and open. Each of the 27 new kinds of file was cut in half, or removed if empty, and 25 then failed the test.
The other two, `pg_control` and a small page map, have only padding or a second root in that half.

## Upgrade

All 20 cases of `tests/e2e/postgres/upgrade_check.py` pass, ten each on PostgreSQL 15 and 18. Five of the ten are new. They upgrade the corporate side under load and keep the old sender.
They then try restarts, kills, a cut, a reseed, a first copy, a new key, a hub, a site file, `restore --at` and a rebuilt plant.
The hub's case first failed twice by its own fault: it ran the hub with the old program, and it left out `hub.roles`.

The ordinary tests of rights, settings, reseeds, copies, the past, histories and proof also ran with the old program as sender, on 15.
137 passed, 42 were skipped and 4 failed. Those four need a fix that is in the new sender:

| With a sender of 0.4.0 | Result |
|---|---|
| It loses its disk at a failover | The mirror halts at a gap |
| A plant in another root has absolute links to its stop words (two tests) | The query fails |
| A file of time zone abbreviations is edited, with no reload | The mirror keeps the old meaning, as in 0.4.0. That is a wrong answer |

## Fuzzers

All 62 targets build with clang 14. The plant's media, the control socket and an enrolment's comments had none. The page map's fuzzer could not pass the CRC of an old manifest,
and the hub's sample lacked Kerberos, certificates and a directory's groups. These 18 then ran for 600 s each, niced, with the options of `scripts/fuzz` and no corpus. None found a fault.

| Fuzzer | Inputs | Edges |
|---|---|---|
| `channel_request` | 11015935 | 791 |
| `hub_node_config` | 1601615 | 2419 |
| `instance_presence` | 190571717 | 89 |
| `integrity_effects` | 7689 | 2512 |
| `integrity_files` | 6577883 | 1849 |
| `integrity_page_map` | 2018509 | 2336 |
| `integrity_sibling_pass` | 14965967 | 367 |
| `mirror_page_repair` | 30612491 | 627 |
| `node_control` | 735505 | 378 |
| `past_plant_signed_chain` | 576885 | 2022 |
| `past_restore_target` | 61401 | 984 |
| `past_vault_blocks` | 6149029 | 1237 |
| `past_vault_files` | 121719 | 4020 |
| `sender_handover` | 29003935 | 348 |
| `site_enrolment` | 240887 | 3531 |
| `site_site_file` | 926637 | 3383 |
| `standby_wal_records` | 318454 | 1159 |
| `wal_leaf_insert` | 580035374 | 28 |

`integrity_effects` managed only 12 inputs a second, so its run proves little.

## Sanitizers

The 217 unit tests of the vault, restores, the site, the hub's node, the supervisor and the standby's files pass under ASan and UBSan.
Of 48 end-to-end tests of the past, the hub and the site file with such a program, 46 passed, and none gave a sanitizer's report.

- In one, the sender hung at its start after an error from libfaketime.
- In `test_only_what_the_recorded_keys_signed_enters_the_plant`, a restore with only the former key's fingerprint succeeded. The export's last frame was cut 17 ms before the sender logged its new key.
  The test waited until the sender's last key was `signing`, which also holds before the sender has seen the new key at all. It now waits until the first is `former`.

## Package and demo

With the version at 0.5.0, the tests of the .deb, the RPM and the site's guides pass. The long test of 14 historians ran beside a load average of about 170, and failed with a p99 of 4.4 s against 3 s.

`scripts/demo` worked as the only command in a fresh clone, with the packages installed and a warm compiler cache. Both queries and the fleet page answered.
During a cut of 10 s the mirrors were `stale`, and the hub refused with a hint. They were live 4 s after it. An interrupt left no process and no directory.

## The long cases, and rare failures

`scripts/test --full` ran at 8168996f beside other labs, at a load of up to 295 on 32 cores. 5,591 tests passed and three failed, each on a limit of time or progress:
the lag of 14 historians, the mirror that is killed again and again, and the count of snapshots under kills. **So it has not passed as a whole.**

An earlier run of the long cases alone found three faults, which are fixed:

- A sender that dies under load can leave a hole in its last frames, and `export --for-plant` took that for a gap. It now ends at a hole in the last 10 s of the same run, and warns.
- At a moment with a locked catalog, a restore said nothing for minutes in 4 runs of 24. We believe that its own session had got in before replay took the lock, but did not trace it. After 30 s it now says why readers cannot log in.
- The test of random moments read the clock only after its step, so it placed the repeated seconds too late.

One CI run failed because a mirror started 5 ms before its receiver, which ended the thread of a test's relay. To find others of that kind, the 1,174 untimed cases on PostgreSQL 15 ran once
with each node's start delayed by up to 0.5 s at random. None failed for that.
