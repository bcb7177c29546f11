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

## What does not take a turn

A new preloaded library, a removed custom setting and new time zone rules still restart all live mirrors at once, since answers could differ from the plant's
meanwhile. All three follow a restart of the plant, whose checkpoint makes the mirrors' restart short.
A page that cannot be withheld used to wait for a turn, and no longer does.

## Wrong guesses

- "Open" was at first the status's flag. That drops whenever a trial login is slow, so an overloaded mirror would have restarted out of turn. A mirror now waits while it admits readers and has no fault.
- A sibling whose standby kept failing was at first not awaited. An update that cannot start would then have closed all mirrors within seconds.
- The false `halted` after `/dev/shm` was emptied seemed to need only an earlier look at those files. The trial login's report can still arrive between that look and the status, so the look is now made where the fault is first reported.

## Results

The same swap, from 15.20 to 15.19, left no moment without an answering mirror. That was one run on an overloaded machine, with restarts 13 and 15 s apart.
Three more runs at `d9bcd49c`, from 15.20 to 15.18, also left none, with restarts about 4 s apart.
10,000 seeds of the simulation passed, with 55,341 restarts in turn and 48 planned ones that ran into the bound of an hour.
