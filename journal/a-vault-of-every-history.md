# A vault of every history

## The problem

Trials with forks, a full vault and a silent receiver lost moments that a mirror had served as `live`, while a receiver still held all their WAL. There were four causes:

- The vault read WAL only through the branch of the database in service. After a reseed, that branch could not reach the old run.
- A new period began at the newest copy, and copies went only into the last period.
- Patches were not stored. A plant could not be rebuilt past a patched gap for up to 30 days, and a period's first moment came only with a whole snapshot, 17 s after `live` in one trial.
- The inbox took one pass of one copy, so a resumed copy that was larger than the receivers never reached the vault.

## The rule

The vault stores what the plant has signed and any receiver holds, and finishes one period before it begins the next. [The format](../docs/internals/vault-format.md#periods) has the steps.
The mirror's own database now decides only when the vault has caught up.

## A period's first moments

None of the rejected options was built. The reasons come from reading.

| Option | Verdict |
|---|---|
| Keep the mirror closed until the vault has a snapshot | An outage as long as a whole snapshot |
| Fill a patch's left-out pages from the patched standby | Replay changes them at once. A page image in the WAL has the page after its change, and not before |
| Fill them from the last snapshot and the standby, whichever matches | A page that changed both before and after the gap is in neither |
| Hold the patch until the vault has a snapshot at the gap | It couples the mirror's recovery to the vault's disk, and fails for a full vault |
| After a fork, copy an old snapshot and its WAL into the new period | One more whole database for each fork |
| **Start such a restore in the earlier period** | Chosen. It stores nothing but the patch. After a patch, the restore writes the whole database, but only for the minutes before the first snapshot |

The last option is also what a rebuild must do, since only signed frames may enter the plant. Both use `PassUnpacker` and `ReplayUpToPatch()`.
Sending the left-out pages from the corporate side would have spared that replay, and the patch's digests would cover them. But digests leave out free space, which could then carry anything into the plant.

## Wrong guesses

- It seemed enough to finish the old run only if the new database had never followed it. But after a restore from a backup, the sender's new run begins before the fork, so `reseed` takes the *old* copy and turns to the new run.
  The branch then continues the period by the other history, and the first test lost the abandoned commits. Now the run is finished unless it is the branch's last.
- A copy seemed to belong to one period. Two periods overlap at a fork, and the copy went into the later one, which left the earlier with none.
- The proof of a shared history was first to be by digests at a segment's start. A new run does not know its first anchor. One commit with the same position and microsecond is simpler, and restores already went by it.
- Once a period reached back to the fork, a time just before the plant's loss had two meanings. The period that the mirror was serving then must win.

## Settings, keys and pages that a vault cannot be sure of

| Problem | Rejected | Chosen |
|---|---|---|
| A reload counted from when the sender noticed it | `pg_conf_load_time()` as the time of the change. A backend sets it when it next runs a query, so it is only the time of the look | The inventory has the times of both looks. Going by time also mends the opposite error, in which a sender with a backlog gave new settings to older WAL |
| The last moments have no later look | Refusing them for good. That would take the last second of a lost plant, which matters most | The restore waits for the next beacon, but only while frames still come |
| Revoking a key closed the end of an abandoned history | Trusting all that the vault has ever taken. That includes what a thief sent between `keys revoke` and `site apply` | A sealed record, written when the period ends, of how far the key vouched then |
| With `full_page_writes` off, a snapshot may hold an earlier form of a wrong page | Asking the standby's `pg_control`. The setting may be on again by the time that the page is found | The vault notes it as the WAL passes |

## What a model-run trial found

No restore gave wrong rows, also from a vault of 0.5.1, across four quick forks, and across patches. It found two faults:

- A period that reached back before a fork took its first settings from the new copy, so a moment before that copy had a later time zone. A period now reaches back only if the copy has the settings with which the last period ended.
- A patch that did not fit, because its gap hid a fork, began a stretch that `past` listed. One drill in six drew such a moment and failed.

| Option for such a patch | Verdict |
|---|---|
| Lay each patch over the earlier period as it is stored | A whole restore for each gap, inside the mirror |
| Note the patches that the mirror has refused | A mirror that takes a whole copy or a sibling's never tries the patch |
| **Note the patch that the mirror has taken, and list only that** | Chosen. A restore still tries the others, since their digests make that safe |

## While the mirror is halted at a fork

The first version read a new history only once a new database had opened. A mirror waits for its operator at a fork, so the vault lost whatever the receivers evicted over a weekend.
It now goes on from the receivers as soon as it has all of the halted database's WAL.

The halt alone is not enough to go by. After a restart, the old database opens about 0.1 s before the mirror has found the fork again, and would have begun a period of the old history.
So a database begins no period while some period already holds its last byte.

At first it took only the plant's present run while that was heard, lest the abandoned history continue the period. But an import is a run of its own, so a gap in the new history stopped the vault for good, with no warning.
It now passes over only those runs that ended before the period began, and warns of the gap, since the mirror speaks only of the fork.

At a gap the vault still waits for its mirror. An import can fill a gap, and only the last period can grow, so a period that began beyond the gap would cost the gap's moments and a whole database.

## While the vault waits

At a gap, and after a fork until a copy has come, the vault can store nothing. Whatever the receivers evicted meanwhile was lost to it, though the mirror had kept that WAL for its next database.
A trial of a reseed by disk also left the vault with no signed copy. The receiver had only passed the copy on, and the inbox had dropped its part because the receiver seemed to hold all of it.

Only the last option was built.

| Option | Verdict |
|---|---|
| Begin a period beyond the gap at once, and let the earlier one grow after an import | Those moments could be restored during the halt. But it needs a second writer, and expiry, key records and snapshots all rely on only the last period growing |
| A second store of waiting WAL, in the vault's inbox | It would have the vault's room. But it holds the same frames twice, often on one disk, and needs its own rules for what to collect |
| **Read the mirror's waiting WAL as a receiver, keep that until the vault has caught up, and keep each copy whose WAL waits** | Chosen. No format and no rule about periods changes |

An import now waits for a vault as it does for a mirror that builds.
A period also used to reach back only within the run that its copy names. A copy can take days, so it now reaches back over the sender's restarts since the fork.

The mirror may reseed from a later copy, and then never tries the patch that began a period. Those moments were restorable and not listed. They are now listed with that condition, and as certain if one run is on both sides of the gap, since a run is one history.
