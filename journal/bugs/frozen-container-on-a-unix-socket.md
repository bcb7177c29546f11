# A frozen container on a Unix socket holds up a checkpoint

**Open.** Found by reading PostgreSQL's source.

**Cause.** If the slot passes its limit within 10 s of the freeze, the checkpoint ends the WAL sender, which waits to write the reason.
A Unix socket has no timeout, and the watchdog that would cut it is frozen too.

**Not yet tried.** Stream without holding the slot, and move that by SQL, so that no checkpoint waits for the stream. Or have a kernel
timer kill a sender that is frozen with its watchdog, which would also kill it after every long pause of a virtual machine.

**Weighed, and not built.** A timer that kills only the watchdog frees nothing, since the sender holds the socket too. It would if the watchdog were a relay
and the only holder, but that puts a process on every commit's path. A timer that sends `SIGCONT` would pass the test and not wake a frozen cgroup.

**Test.** `test_a_sender_on_a_unix_socket_that_freezes_with_its_watchdog_holds_up_no_checkpoint`, which is expected to fail.
