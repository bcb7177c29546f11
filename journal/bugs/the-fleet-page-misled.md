# The fleet page misled its reader

**Found by** a model-run test of the page in Chromium.

**How it showed.** A historian was "stale since" the death of a spare mirror, long before its data stopped. Of two failed nodes, the overview named one. It offered an audit mirror's or a halted mirror's address first. A dead hub left the header at "3 live". A server that took 2 s to answer was called lost. One receiver went by two ports. The filter missed words on the page, and matched hidden ports. Versions were missing below 1650 px, and at 1120 px the reason was cut off.

**Cause.** Each part of the page chose its own facts. The time was reset only at `live`. A row drew only its first problem. Addresses kept the file's order. An answer was dated from its request, and a historian's page made two requests in turn. Receivers were renamed in troubles, but not in reasons.

**Fix.** The time is reset whenever a historian moves between live, degraded and not current. A row names every node that is unreachable. Addresses are sorted best first, and marked if their data may be old. Unwell hubs count in the header and the title. The two requests go out together, and an answer that took under 4 s is dated from its arrival. Every problem's text names receivers in one way. The filter searches the words that the overview shows. The lab's fleet file lists its hubs.

**Cost.** On a slow connection, figures can be up to 8 s old before the page calls them unknown. Its clock says how old they are. Below 1650 px, versions take the place of the column of holes.

**What failed.** Renaming only "receiver ADDRESS" missed the reason "no receiver answers: ADDRESS". One part stays open: with a fleet file, a mirror that is down when the fleet server starts goes by its address. That file has no names, the server stores nothing, and no other node knows which name belongs to which status address.

**Test.** `tests/e2e/monitoring/test_what_the_fleet_page_says.py`.
