# A clone passed for a slow path

**Found by** simulator seeds 23015408 and 23032411, with `--clones 100`. In both a mirror took the clone's WAL, and no two plants were named.

**The first** has a clone with the primary's memory whose clock and WAL are behind, beside a sender whose disk ends each run in half a second. Each of those runs began beyond the clone's WAL, so the clone
could have come before it. A run now counts from where the last one of its clock and life began, unless there was time for a spare's turn between them.

Fresh seeds then gave 33001472. Every node had lost its disk, so the clone was behind from the first that anybody heard, and it was taken once the original died. A run that has passed for an echo
is now not vouched for by being alone. If it is one, the later run proves it. If not, it is named once its clock or its WAL passes the other's.

**The second has no cure in the product.** The original is killed while its packets take 4.5 s, and the clone starts a second later on a quick path. Every beacon of the original was made before the clone's first.
That is what a spare sends when it takes over, as in [the false alarm](a-takeover-was-called-two-plants.md), so a rule that names the one names the other. The original never speaks again before the clone has been
heard alone for 2 s, which is the known limit. The checker took those late beacons for the two plants streaming together. It now counts only beacons that were made after the clone began.

**Tests.** `TwoPlantsTest.ACloneThatIsBehindInAllThings*` and `ACloneThatPassesForAnEcho*`, and all three seeds are pinned.
