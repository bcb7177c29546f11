# `disclose` understated the sender's writes

**Found by** a model-run test of the operator's tools: 145 commits a second, where it told of 50.

**Cause.** Its fixed text was an earlier release's. It also lacked three things that beacons carry.

**Fix.** The text. **Cost.** None. **Test.** `test_disclose_tells_how_often_the_sender_commits`, which holds it against a count.
