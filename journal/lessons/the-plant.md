# Lessons: the sender on the plant

The sender is [a guest on the plant](../never-harm-the-plant.md). A client can hold up a server while it follows the protocol to the letter, so these bugs were mostly settled by reading PostgreSQL's source.

## A server process waited for the sender

**Cause.** A process that waits for a password, or to write to its client, heeds neither a timeout nor a barrier. A frozen or slow sender then holds up a checkpoint or a `DROP DATABASE`.

**Rule.** Assume that the sender can freeze at any point. Each wait that it starts must be ended by something else: the kernel, a watchdog or another session. [Limits](../../docs/limits.md#the-plant-and-the-tools) has the cases that remain, such as a frozen login.

- [A sender that froze in a query's result held up the plant](../bugs/frozen-sender-in-a-result.md)
- [A frozen container on a Unix socket holds up a checkpoint](../bugs/frozen-container-on-a-unix-socket.md)
- [A sender that was killed or frozen left a long wait on the plant](../bugs/a-stopped-sender-left-a-long-wait.md)
- [A slow copy held up `DROP DATABASE`](../bugs/a-slow-copy-held-up-drop-database.md)
- [A slow base copy holds up DROP DATABASE](../bugs/a-slow-copy-holds-up-drop-database.md)
- [A sender that is frozen in a login holds up `DROP DATABASE`](../bugs/a-sender-frozen-in-a-login.md)

## The sender's visits got in the way

**Cause.** It entered each database as any client would. Its sessions then failed a forced drop, or piled up behind a lock.

**Rule.** Use a WAL sender, which is in no database, where that will do. Otherwise look at the locks first, and leave when somebody waits.

- [Keeping old rows failed every forced DROP DATABASE](../bugs/kept-rows-failed-a-forced-drop.md)
- [The sender's visits failed a forced DROP DATABASE](../bugs/visits-failed-a-forced-drop.md)
- [A visit held up the rebuilding of a shared catalog](../bugs/a-visit-held-up-a-shared-catalog.md)
- [Abandoned logins used up the plant's WAL senders](../bugs/abandoned-logins-used-up-wal-senders.md)

## The slot was lost, or filled the disk

**Cause.** We assumed more of a slot than PostgreSQL promises, and that its limit would never be lifted.

**Rule.** Check each assumption against every supported version. The sender enforces the limit itself, and gives up WAL before the plant runs out of room.

- [A checkpoint destroyed the slot that the sender had moved back](../bugs/a-checkpoint-destroyed-the-slot-that-went-back.md)
- [With no limit on slots, the sender stopped and its slot filled the disk](../bugs/no-slot-limit-stopped-the-sender.md)
- [Two senders shared a slot](../bugs/two-senders-shared-a-slot.md)
- [Maintenance let kept rows go](../bugs/maintenance-let-kept-rows-go.md)

## Two senders disagreed about who should work

**Cause.** Readiness was judged by one sign, such as a connection to the primary, and not by all that shipping needs.

**Rule.** A sender is ready only if it has the WAL, the key and a working port. It gives way to one that can do more.

- [A spare that was far behind said that it was ready](../bugs/a-spare-that-was-far-behind-said-it-was-ready.md)
- [A sender with a dead path kept the work](../bugs/a-sender-with-a-dead-path-kept-the-work.md)
- [A key rotation stranded the spare](../bugs/a-key-rotation-stranded-the-spare.md)
- [After a switchover the stale sender won, and skipped WAL that the spare held](../bugs/a-stale-sender-won-and-skipped-wal.md)
- [A new sender could not repair what the spare held](../bugs/a-new-sender-could-not-repair-what-the-spare-held.md)
- [A frozen server process left both senders waiting](../bugs/frozen-roster-process-stopped-both-senders.md)
- [A spare forgot what copies were owed](../bugs/a-spare-forgot-what-copies-were-owed.md)
