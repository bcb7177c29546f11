# A reseed ended before its gap, or outlived it

**Found by** a model-run test of [the last fix](a-reseed-outlived-a-gap-that-healed-in-silence.md) (the first case), and by a model's reading of it (the second).

**It showed** in two ways, both on real processes.

- The order was withdrawn at its gap, if the mirror restarted and its receivers lost their spools while the primary was down.
- The order passed a second gap, if an import healed the first while the fibre was cut and a receiver held WAL from beyond the second.

**Cause.** The mirror guessed that the gap was over from what the beacon and the receivers knew at that moment.

**Fix.** The order stores the end of the range that the halt named. The gap is over once the mirror's own WAL reaches there, or it is live, or it meets a fork.
An import of a part of the range leaves the order in force. If no range is named, as for a hole under repair or an order that 0.3.0 stored, any further WAL ends it.

**Cost.** Up to 9 more bytes in `notes` while such an order stands. If the gap has grown and only the named range is imported, the order must be repeated, and the status asks for that.

**Left.** An order for halted replay, damage or the mirror's own lost WAL has no such range. It may still pass a gap that comes before the mirror is live or has all known WAL.
That is meant: such a mirror stops fetching, so the gap can be a result of the halt.

**Tests.** `test_reseed_withdrawn_at_its_gap.py`. Its test of a partial import passed before too, and guards the fix.
