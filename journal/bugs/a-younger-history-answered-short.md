# A younger history answered short

**Found by** a model-run trial of history, and one of the operator's tools.

**How it showed.** It gave 0 rows for 240 that its sibling had kept after a dispute. It also answered short if the sibling was down or had expired those days, or if `lacks-until` was damaged.

**Cause.** It refused only once it had heard of more rows, only closed days' own files counted, and the note had no checksum.

**Fix.** A new history refuses earlier times until every sibling has answered, or an operator has settled its start. An outline counts all rows that a day has or had. The verdict is a line of the list.

**Cost.** Beside a sibling that is down, a new history fails queries without a lower bound on the time.

**Test.** `AYoungerHistoryLacksWhatItsSiblingHasKeptOrExpired`, `ADamagedNoteForbidsAllThatItCouldHaveForbidden`, and `test_a_new_history_answers_for_earlier_times_only_once_its_siblings_have` in `tests/e2e/lake/test_history_of_days.py`.
