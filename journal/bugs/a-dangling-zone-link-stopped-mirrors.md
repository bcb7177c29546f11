# One dangling link among the plant's zones stopped all mirrors

**Found by** a model-run test of the survey of time zones. Debian's `zoneinfo/localtime` points to `/etc/localtime`, which may be missing.
Built mirrors were then `stale` for good with cause `plant_down`, and no first mirror was built.

**Cause.** `pg_tzenumerate_next` raises an error for any entry that it cannot `stat`, so `pg_timezone_names` failed, and the whole inventory with it.

**Fix.** An ordinary role has no other list, but can try a name with `set_config`. If the list fails over an entry, the sender tries the zones that it knew,
those in use and those of its own machine, and halves a batch that has an unknown name. It adds a digest that matches no zone. A mirror takes that
for a zone that it lacks, so it refuses every zone that the sender missed, and `pg_timezone_names` as the plant does. By its code, 0.3.0 ignores that digest and refuses the missed zones anyway.
The four names such as `EST5EDT` are always tried, since a mirror without the file would read them as rules.

**Rejected.** Sending no digests, which a mirror takes as leave to use all its own zones. Keeping the last list, which a first start does not have.

**Cost.** None on a sound plant. With such a link, the plant logs about ten errors a round for each name that it lacks, and mirrors show the warning
about time zones. A zone that the sender's machine lacks too, and that is neither known nor in use, is refused.

**On a mirror's machine** such a link stops nothing, and `localtime` is the plant's. That needed no change.

**Test.** `test_dangling_zone_link.py`.
