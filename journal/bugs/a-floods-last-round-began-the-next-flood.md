# A flood's last round began the next flood

**Found by** `SenderTest.WalThatAFloodEvictsWithNoRepairIsSentAgainFromUpToHalfTheSlot`, which missed its deadline before any release had the rounds.

**How it showed.** A flood of 16 MB on a link of 1 MB/s took four rounds, and the plant kept its WAL for 290 simulated seconds after its end.

**Causes.**

- A round holds up the taps and takes room in the spool. So WAL that was written at the usual rate was evicted unpaid, before 9/16 of the quota was owed, and began a second flood.
- That flood reached back to the last commit that the first had noted, though the first had since grown by 5 MB of paid WAL.
- A slow round of the second flood held up its last round for 88 s.

**Fix.** While a flood is owed, WAL that is old enough gets its visit at once. A flood's place of resumption follows the slot's steps. Any round is urgent once the last is due. The same flood now takes two rounds and 135 s.

**Cost.** WAL that is written while a flood is owed may cross once more.
