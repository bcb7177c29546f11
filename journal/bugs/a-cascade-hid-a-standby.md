# A cascade hid a standby

**Found by** a model-run trial of what the code assumes of other software.

**How it showed.** The primary fed a standby that the sender did not list, and that one fed a listed standby. Neither the status nor `pgdiode check` said that the first had no slot.

**Cause.** The survey compared the number of streams that were served with the number that were received. One stream was seen only at its source and the other only at its end, so they cancelled.

**Fix.** It pairs the two ends by the stream's slot.

**Left as it is.** Streams with no slot, or with slots of one name, still cancel. The sender's role sees no address at either end, and the host and port in `primary_conninfo` may be a proxy's or another network's, which would raise false alarms.

**Test.** `StandbySlotsTest.AListedStandbyDoesNotHideTheOneThatFeedsIt`.
