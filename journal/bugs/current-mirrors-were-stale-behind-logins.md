# With 200 remote plants, current mirrors were stale while logins waited in line

**Found by** a model-run trial with 200 plants on separate machines.

**How it showed.** One plant's reload made its mirror `stale` for 20 to 42 s, and a restart of the sender made all `stale` for about a minute. Their data was current.

**Cause.** libpq hashes the password 4,096 times for each login, so logins took turns, and that line passed 80 a second of the 300 that were wanted. A survey takes six logins in a row, and no mirror is `live` until it ends.
A survey that had taken over 5 s was also followed at once by another, before the heartbeat that lets mirrors go by the first.

**Fix.** The sender derives the keys once for each server, so no login needs a turn. The survey that mirrors wait for gives no time zone its turn, and the poll after a survey takes none. [The design](../logins-to-remote-plants.md) has the figures.

**Open.** A password that is not ASCII, `channel_binding=require` and `require_auth` leave the exchange to libpq, and those logins still stand in line.

**Tests.** `ScramLogin.KeysAreDerivedOnceForAllKindsOfSession`, and `PlantSurvey.ARestartOrAReloadTakesFewLoginsAndGivesNoZoneItsTurn`.
