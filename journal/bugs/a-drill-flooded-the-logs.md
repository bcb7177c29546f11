# A drill flooded the logs

**Found by** a model-run trial of the judge of listed servers.

**How it showed.** While two servers took writes, mirrors and receivers logged about four warnings a second.

**Cause.** Each beacon cuts the sender's long reason to the room that it has, and each length counted as news.

**Fix.** A reason that is only a shorter cut of the last one is not logged.

**Cost.** None.

**Test.** `HealthLogTest.ATroubleThatIsCutShorterIsNoNews`.
