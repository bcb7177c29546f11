# Delay or skew

## The problem

Age was a beacon's skew against the best of the last 20 s. With 4.5 s of delay in the test diode, a mirror was stale for 20 s and
then said `live` with `lag_seconds` under 1. The same rule could not help a plant two minutes off: `max_clock_skew_s` stops at 60.

## The rule

A beacon's age on arrival is the larger of two figures: its distance from the accepted offset, in either direction, and how much
later it is than the quickest of its run.

| Option | Verdict |
|---|---|
| Only the distance from the offset | A plant 4 s ahead behind a 4 s delay has no distance at all. `test_age.py` has that case |
| Remember the highest skew for ever | A clock that was five hours ahead and is put right then looks like five hours of delay |
| The same, and beacons say when the clock was set | Chosen. It is 8 bytes: the wall clock less the monotonic one. A step moves the memory with it |
| Follow steps too, now that they can be seen | Not done. A machine that wakes from sleep shows the same step with no change of skew, and a node that was down would miss it |

Following drift at 100 ppm, with no other condition, would absorb a standing delay of 4.5 s in 12.5 hours. So drift is followed
only while beacons are within 0.1 s of the offset, plus what a silence allows. `age_test.cc` holds a delay for 48 hours.
The dates of the drift are the plant's, so a beacon that five nodes hear earns one allowance and not five.

An offset that is typed by hand is rarely within 0.1 s of what beacons show, and would never have been followed. The decision
therefore records the shortfall, which stays age while the level moves.

## A wrong guess

We saved the plant's lead on the receiver's disk and restored it without condition. Simulator seed 239 had a receiver whose own
clock was 2 s slow, and was put right across a restart: every mirror then blamed the link for the remaining 7 minutes. The saved
record now has the origin of our own clock too. If that has moved, which a reboot also does, the lead is kept only when beacons
come as they last did.

## What it costs

Clocks more than 1.5 s apart can no longer be live without an operator, where 5 s used to pass. So the default tolerance fell from
5 s to 2 s, which is also how long a mirror waits for a beacon that was certainly made after its start.

A new mirror of a plant that is hours off used to open as `stale`. Its beacons are exactly what a recording would be, and no
disk is a witness any more, so it now waits for `accept-clock`.

## What the memory of a delay got wrong

| Case | Result | Now |
|---|---|---|
| Our clock is put right by 2 s during a restart, as a 1.4 s delay ends (simulator seed 532166 at 5224602) | Taken for a reboot: a false delay of 2 s, for hours | A move of under a minute is a step, since a reboot moves a clock's origin by the whole uptime |
| The plant's clock is set 4 s forward while the sender is down, under a 4 s delay | `live` at 4 s old | The same rule |
| A second `accept-clock`, or `--withdraw` | Each decision forgot the delay: `live` at 4 s old | A decision only caps the lead at the accepted offset |
| Our clock steps back 1 s under a 2.4 s delay | Taken for jitter: `live` at 2.4 s old | Passing a beacon on can only move our origin forward, so a move back is a step |
| A receiver is paused for 4 s | A backlog of beacons shared the first one's time: a false delay of 2 s | A batch spans 10 ms at most |

## A step and a delay between the same two beacons

Simulator seed 3017690 set the plant's clock 2 s forward, and 5 ms later began a delay of 2.5 s. A mirror was `live` on data 3 s old.
The beacon did show the step. But a step forward was believed only as far as the skew followed it, because a sleep and a reboot move a clock's origin too.

| Option | Verdict |
|---|---|
| Believe every step | A reboot becomes a delay as long as the uptime before it, which fades at 0.36 s an hour |
| Believe it within a run, and measure the origin against `CLOCK_BOOTTIME` | Cures the seed and leaves sleep harmless. The same two faults around a restart of the sender still hide the delay |
| That, and beacons name the boot | Chosen. It is 8 bytes, and replaces the guess that a move of under a minute is no reboot |

A virtual machine that is frozen stops even `CLOCK_BOOTTIME`, and sets its clock when it wakes. Nothing tells that from a step and a delay. Below a
minute we now take the side that is never wrong, at the cost of an `accept-clock`. From a minute on it is taken for a frozen machine, since no link queues for so long.

Receivers used to save the highest skew only if the plant led, so a step and a delay while they were down stayed hidden. Saving it always showed a
fault that had lain unseen: drift was not allowed for across a restart, and a day at 80 ppm came back as 6.9 s of delay. The plant's uptime is now saved with it.
