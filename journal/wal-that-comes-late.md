# WAL that comes late

## The problem

Only a vault's last period could grow. So the vault had to guess, before it began a period, whether more WAL would come for the last one, and it lost whatever it had guessed wrong about. Two cases were known from reading, and one test with a real plant then showed both:

- The end of an abandoned history had been lost in a cut, and came after the new history's copy.
- After a fork, a copy came on disks while the fibre was cut. Repair brought the WAL between the fork and that copy later.

That test showed a third. If the sender is restored together with its plant, its new run begins in the middle of a WAL segment. A period begins at a segment's start, which was then past the fork, so it shared no commit with the last one. The moments up to the copy were lost, though every receiver had their WAL.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Wait for as long as the sender is silent, or holds any of the abandoned run | No moment of the new history could be restored meanwhile. With a dead fibre or a burnt plant, that is for ever. And an import would still come too late |
| Begin one more period when the WAL comes, from the fork to the present | It needs no second writer, but stores the whole database again and all WAL since twice. The abandoned end would cost two such periods |
| Insert a period with a new number | History, the scrub and `verify` all go by the order of the numbers |
| Leave an empty period for the WAL that may come | `past` would list it, object storage keeps no empty directory, and a crash's empty period is removed |
| **Let an ended period grow, and skip a number where a history may be missing** | Chosen. It stores no page, and no file's format changes |

[An earlier entry](a-vault-of-every-history.md#while-the-vault-waits) had rejected a second writer, since expiry, key records and snapshots seemed to rely on one. But the late writer runs on the thread that expires, and finishes its file at each step. A key record names the end that it covers, so a later one replaces it.

The wait for repair stays, since it saves a period in the common case. It lasts 10 s into the sender's silence, where it lasted 10 minutes.

## Wrong guesses

- That a late period could begin like any other, at a segment's start in its own run. That failed in the third case above. It now begins with the ended period's own frames, which also gives it the settings of that time, so a change of settings between the fork and the copy no longer costs those moments.
- That a copy on disks begins a period whenever the fibre is cut. A mirror that has not heard of the fork takes no such copy, and neither does its vault.

## What an independent trial found

No restore gave a wrong answer, but three things could lose or hide moments.

| What happened | Why | The cure |
|---|---|---|
| A gap was imported from the plant's archive after the reseed, up to the present. Three noted moments of the next period had been restorable, and were now refused | The ended period took all of the export, which has no settings, and a restore chose the first period that had its moment | A restore takes a later period that has the same moment, if the first has no word of the settings |
| A crash came while a period was begun in a free number | It had only the old history's frames, so the abandoned run continued it | Such a period is removed and begun again |
| A halted mirror was started after the end of its own history had been imported. The vault began a period of that history, `verify` told of a gap, and one moment was refused as ambiguous | Until the mirror had found the fork again, its database seemed to have a history that the vault lacked | A database of an earlier period's history begins no period, unless it has a frame from after the last one began |

## A hole between the sender's runs

The test of a copy on disks after a fork failed once on an overloaded machine: a moment of the first run since the fork lay in a gap. The nodes' logs were not kept, and 12 more runs under load passed, three of them with that run's end cut off. So that failure's own cause is not proven.
Reading found three ways to the same refusal. A test with a hole that nothing can repair then showed the first as a loss for good, though the mirror had the moment's WAL.

| What happened | The cure |
|---|---|
| The sender was restarted after the fork, and a hole parted the two runs. Only the copy's own run could make the vault leave a number free, so the first run had no place | Any run since the fork counts |
| The mirror removed its waiting WAL once the last period had caught up, whether or not the late writer had read it | It waits for a step of that writer which finds nothing. So the directory's removal still means that the vault has all of it |
| A late period began with the run's first stretch. If a hole followed before the fork, it never got further | It begins with the last stretch that joins the ended period |

A longer wait for repair would not have helped, since no repair comes for such a hole.

## Not covered

A gap that is filled late from a WAL directory can be restored only by position, since its period never hears of the settings again.
A period that takes late WAL up to the end of the next one's base copy can store that copy too, while a receiver holds it.

One number is kept for each new period. If a cut hides two forks, the history between them has no period. And if the plant is restored to a point that the vault had not reached, the new history simply continues the period, so the abandoned WAL beyond that point has none either.
No mirror served those moments, and the plant itself has given them up.
