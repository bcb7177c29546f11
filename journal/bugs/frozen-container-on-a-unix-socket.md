# A frozen container on a Unix socket holds up a checkpoint

**Found by** reading PostgreSQL's source.

**How it showed.** With the sender and its watchdog both stopped, `CHECKPOINT` never ended.

**Cause.** If the slot passes its limit within 10 s of the freeze, the checkpoint ends the WAL sender, which waits to write the reason.
A Unix socket has no timeout, and the watchdog that would cut it is frozen too.

**Fix.** A kernel timer kills a watchdog that is 750 ms late. The kernel then kills the sender, whose socket to the watchdog raises `SIGKILL` when it closes.
That frees the plant's connection. It takes about 16 s, or under 5 s during a base copy. A sender that freezes alone only loses its connection, as before.

**Cost.** On a Unix socket, the sender restarts after such a pause of its container or virtual machine, and if somebody kills the watchdog.

**What is left, by reading.** The kernel does not deliver that signal to a container's first process, and the freezer of cgroup v1 holds it back.

**What failed.** Nothing was tried before. A stream that does not hold its slot would need no kill, but holding it is what keeps a second sender out.
A timer that sends `SIGCONT` would not wake a frozen cgroup.

**Test.** `test_a_sender_on_a_unix_socket_that_freezes_with_its_watchdog_holds_up_no_checkpoint`.
