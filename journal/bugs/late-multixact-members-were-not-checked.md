# Multixact members past 14 trillion were not checked at each read

**Found by** a model-run reading of the manual's exceptions.

**How it showed.** Only in a unit test. No server of PostgreSQL 19 was run.

**Cause.** From PostgreSQL 19 on, those files' names have 15 digits. The shared page map knew only names that began with eight zeros.

**Fix.** A file's place is its last seven digits. Two files share one only if 64 TB of members lie between them.

**Cost.** None.

**What failed.** Nothing. The manifest still counts segments in 32 bits, which lasts for 16 times as many members, or 1.8 PB of their WAL.

**Test.** `SharedPageMapTest.MembersPast14TrillionAreCheckedToo`.
