# A slow copy held up `DROP DATABASE`

**Found by** reading PostgreSQL's source, and shown with a network of 6 MB/s.

**Cause.** Within a file, a backup heeds a barrier only when it sleeps for its rate limit. One that never reaches the limit never sleeps.

**Fix.** While a backup neither reaches its limit nor ends a file, the sender asks every 1.6 s whether a command may be waiting. After two such answers it ends the pass, and goes on with a limit below the rate that it saw.

**Cost.** The next pass reads the plant from the start, more slowly. A long `CREATE DATABASE` holds the same lock, and can cost that pass too. If the link holds the copy back too, it takes four answers, lest a sound copy be ended on a busy machine. A disk that delivers nothing at all still holds the command up.
At first the limit only doubled with each finished copy, and a model-run trial of the fixes saw the next copy take four times as long. Now a finished copy restores the full limit.

**What that missed.** Only the bytes of files that are sent reached the watch, so a large log file held the command up. Now all do. The next limit goes by the bytes that were sent, so it can then be lower than it need be.
And four answers took 7 s. After the first they now come every 600 ms, each with a gulp.

**Tests.** `test_slow_copy_in_a_log_file.py`, `test_slow_copy_holds_up_a_drop.py`, `test_rate_after_a_slow_copy.py`, `backup_watch_test.cc`.

**A slow disk behind a slower link.** A model-run trial held `DROP DATABASE` up for 40 s, with a disk of 10 MB/s behind a link of 20 Mbit/s. Each gulp began with the megabytes that the sockets held, which came at once
and passed for a server that reaches its limit. That put the count of answers back to zero. After a pause, only two samples in a row at about the limit now count as a sleep: what the sockets held is far faster, and only one sample can be a mixture.

A copy that is not held back now gives way at the first look, since it has already gone 1.6 s without a sleep. We weighed the same for one that is held back. But `DROP DATABASE` holds its lock through a checkpoint, so each would have
cost a sound plant a pass, and on a thin link a daily one would have kept any copy from ending. Such a copy's next limit is half of the last, since the rate that it saw was the link's.
