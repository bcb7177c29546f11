# A widened key disputed every draft

**Found by** a model-run trial of history.

**How it showed.** After `char(8)` became `varchar`, all rows of each draft had vanished.

**Cause.** The draft's keys were padded, and were compared by their bytes.

**Fix.** Values that two files store differently are compared by one spelling, without padding.

**Test.** `KeysAreComparedWhateverTypeTheyHaveGot`.
