# A sibling missed a retraction

**Found by** `test_of_two_that_differ_neither_yields_or_seeds_until_the_plants_copy_decides`, which failed once. The sound mirror went on warning of a difference after the other had been rebuilt.

**Cause,** from the logs and the code. A mirror took back what it had said only while it was damaged, here for 3 s. Its new database says nothing until its first restartpoint, so the old words stood.

**Fix.** A database that cannot be compared yet retracts as well.

**Cost.** None. **Test.** That one, which shows the race only rarely.

**It failed again** later, with two further causes that the code shows. A dispute that the plant's copy had decided was erased with the plant's word, so the sibling's next answer put the page in doubt again.
And hearings shared the pass's rests, so the pass could take every retraction. The plant's word now stands while a sibling differs (`DisputesTest.ThePlantsWordStands...`), and hearings have connections of their own.
