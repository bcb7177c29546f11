# A database beyond memory, side by side with 0.4.0

## The questions for separate machines

The [earlier figures](replay-first-at-the-disk.md) came from five builds, and the copies were not timed beside 0.4.0. One machine can neither cap a disk nor cut its own power.

1. Does one build meet every target in three runs beside 0.4.0? That takes three plants, each with two mirrors of either build.
2. What keeps the median of 14 historians on one disk above 25 ms? That takes a mirror with no cap beside the capped ones, and primaries that do not share the sender's cores.
3. Do mirrors with little memory and a capped disk keep their promises through kills, pauses, power cuts, a cut link and damage?
