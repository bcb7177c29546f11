# One policy of admission, and one choice among runs

## The problem

Six classes each held a part of the decision whether readers may enter: `Opening`, `Replica`, `Custodian`, `Watch`, `Gate` and `ReaderProber`.
The simulator ran the first two, and its standby opened by a rule of its own. `Watch` had about 60 members, and `Lifecycle` about 20 flags.
Three readers of WAL each chose among runs in their own way. Mirrors that were reseeded together all closed at the same moment.

## What was done

| Change | What it gains by itself | Lines of source, without tests |
|---|---|---|
| `Lifecycle` reads each database's last report, and a reseed is a `ReseedOrder` | 17 members go, and nothing that is known of a database outlives it | +66 |
| `ChooseRun` and `WalReader` | The search for revocations prefers the plant's run to a clone's with a later clock | +61 |
| `AdmissionPolicy`, and `Watch` split into six classes | One decision with no I/O, which the simulator runs | +454 |
| The switch to a new database takes a turn | Of three simulated mirrors that are reseeded together, two are always open | |

After the first three changes, seeds 1 to 150 gave exactly the counts of rare paths that they had given before.

## Options

- **The policy on the standby's thread alone** would need no lock. But that thread can spend hours checking files, and the witnesses must be heard meanwhile.
  So the owner's thread and the standby's each call the one policy, under a lock.
- **The supervisor stops the old database in its turn**, as it does for `pgdiode restart`. The staged database must then still stop cleanly, and readers would wait for that too.
  So the supervisor only grants the turn, and the old database serves until the last moment.
- **Every switch as a planned restart** could keep a halted mirror on old data for an hour, with a live database beside it. Such a mirror waits 30 s at most.
- **Leaving the queue whenever the new database stops being live** would begin the bound of the wait anew each time. The wait goes on, and only an unused turn is given back.

These were rejected by reasoning, and not built.

## What failed, and wrong guesses

- The code was meant to shrink, and grew by 581 lines. The decision itself was about 40 lines. The rest of the six classes observes or acts, and each new class needs a header.
- The extension's worker was expected to have made `LoginGuard::ReleaseUnread` needless, and its six test cases did pass without it. They had stopped reaching it, because roles are read every 10 s and no longer every second.
  With two changes of roles behind a locked catalog, the standby without it stalls for 10 s and restarts. It stays, and that case is now a test.
- What still reads `/proc` asks what only the kernel knows: whether a process is stopped, its memory and I/O, and logins whose client has yet to speak. Only a repeated listing could go.
  PostgreSQL names a bad page and the cause of a failed start only in words, so that matching stays too.
- The model standby at first stopped replaying once the supervisor reported a lasting failure, which then never ended. The real one only reports it.

## Results

With updates and rebuilds among its faults, the simulator found that [a rebuild could pass a fork](bugs/a-rebuild-that-passed-a-fork.md).
After that fix, the fresh seeds 72,000,001 to 72,010,000 all passed.
