# One queue of restarts

## The problem

Swapping Debian's PostgreSQL for another minor release under three mirrors at 10 MB/s left no mirror answering for 6.5 and 7.7 s.
Three places decided on restarts: the loop around the postmaster, `Watch` and `Custodian`. Only the last took turns, and a turn said nothing
of a sibling that had crashed, or that a transaction with over 64 subtransactions kept closed for more than 10 minutes. No simulation ran any of it.

## The design

One function decides, from causes that carry an urgency. Only the chosen design was built; the others were rejected by reasoning.

| Option | Verdict |
|---|---|
| Call the old `TakeTurn` from `Watch` too | It blocks for up to a second, on the thread that releases held WAL. It knows nothing of crashes or roles |
| A lease at the receivers | It needs a quorum of receivers, and they do not know who is open |
| A mirror holds a turn until it is open again | A turn dies with the process, so an update of pgdiode would have to store it |
| **Each mirror says what it is, and the one that waits keeps the clocks** | Chosen. A crash, a restart and silence all read as "away", and nothing is stored |
| Poll siblings all the time, to know how long one has been silent | It would save at most 3 minutes of a harmless wait, at a steady cost for 200 historians |

A tie used to be broken by a random sleep. A rank does it without randomness inside the function, as in Burns's one-bit mutual exclusion.

For the package, a wait in `ExecStop` would also delay a plain stop. So `pgdiode restart` makes the mirror exit in its turn, and `Restart=always` does the rest.
A running 0.4.0 ignores commands that it does not know, so the package restarts that release at once.

## Changes of the plant that need a restart

A new preloaded library, a removed custom setting and new time zone rules at first restarted all live mirrors at once, since answers could differ from the plant's meanwhile.
But all three come with a restart of the plant, and a mirror that stops replay there still gives the answers of before. So it now holds replay, keeps a removed setting's old value, and waits up to 30 s for its turn.
It costs the later mirrors some seconds of lag, during which the first is current again. An audit mirror cannot hold replay for the hours that an audit may last, so it keeps refusing what it cannot answer.

An audit mirror took no turn for these causes, and for a raised limit it took one but ended its audits. Now it does both. It claims a turn only once it is drained, since siblings would wait for a claim that an audit holds up.
A page that cannot be withheld takes no turn.

## A start among overflowed subtransactions

A loader with a savepoint for each row kept every mirror closed after a power cut, until it committed. Only the last option was built.

| Option | Verdict |
|---|---|
| Always make a waypoint at such a checkpoint | A waypoint can be void, and needs page images that this does not |
| Store the list as of the redo point | Replay does not know that it is at a redo point |
| **Store the list as of the checkpoint's record, and take it over there** | The list depends only on the WAL, so it needs no agreement with the pages. It costs two syncs for each such checkpoint, and nothing for the others |

## One budget for readers' memory

Each reader had a limit of an eighth of the machine, so nine could have the kernel kill the standby, and then move on to the next mirror. Only the last option was built.

| Option | Verdict |
|---|---|
| A fixed share for each mirror | A machine may run one mirror or 200 |
| Have the mirror end the largest session when memory runs low | It races with the allocations, just when the mirror is slowest |
| Meter by a low `RLIMIT_DATA` that is raised on demand | The limit also fails the mappings of the JIT compiler and of `dlopen`, which cannot be retried |
| **Count in `malloc` and `free`, and claim from what the kernel says is spare** | A claim counts before its pages are touched. The budget is never under one reader's limit, so no lone query is refused that was answered before |

A parallel hash join's shared memory counts too. Its segments are made by whichever process runs out, so they count against all of the query's processes in equal parts.

## Wrong guesses

- "Open" was at first the status's flag. That drops whenever a trial login is slow, so an overloaded mirror would have restarted out of turn. A mirror now waits while it admits readers and has no fault.
- A sibling whose standby kept failing was at first not awaited. An update that cannot start would then have closed all mirrors within seconds.
- The false `halted` after `/dev/shm` was emptied seemed to need only an earlier look at those files. The trial login's report can still arrive between that look and the status, so the look is now made where the fault is first reported.

## Results

The same swap, from 15.20 to 15.19, left no moment without an answering mirror. That was one run on an overloaded machine, with restarts 13 and 15 s apart.
Three more runs at `d9bcd49c`, from 15.20 to 15.18, also left none, with restarts about 4 s apart.
10,000 seeds of the simulation passed, with 55,341 restarts in turn and 48 planned ones that ran into the bound of an hour.
