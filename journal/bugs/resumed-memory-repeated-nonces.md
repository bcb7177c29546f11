# A sender that was resumed from a snapshot of its memory repeated nonces (K24, open on two fibres)

**Found by** reading the design. A tap on the fibre could XOR two packets under one key and nonce, for as long as that process ran.

**Cause.** The key was drawn once, at the start, and the nonce is a counter. A snapshot holds both, and no clock need show that it was resumed.

**Fix.** Each burst has its own key. The last 8 bytes of the session are drawn under the transmitter's lock, so what is sealed with them was fixed before they were.
They come from `getrandom`, `RDRAND` and the clock, since a snapshot holds OpenSSL's generator, and the kernel's too unless the hypervisor tells it.
The counter goes on, and receivers find replays, twins and loss by the session's first 4 bytes. The format is unchanged.

**Cost.** For each burst, which is at most 200 us of the link, 0.6 us for the number and 2.3 us for the key, and the key again at each receiver. That is on a commit's path.
OpenSSL's HKDF took 12 us, so `Derive` now makes the two calls of its HMAC itself. The stored keys, packets and exports of `formats_test` show that the result is the same.
A receiver of 0.3.0 pays the 12 us, and sees only the loss within a burst: 1.6% for 2% on a busy link, less on a quiet one, and no length of an outage.
It also knows replays only within the last 16 bursts.

**What failed.** A key for each burst stopped repair at a receiver of 0.3.0 with two fibres, 200 ms apart: an outage that heals in 3 s had not in 120 s.
It remembers 16 sessions, so it counted each repair symbol twice. Any scheme that never seals new WAL under an old key needs more keys than that within the fibres' difference.
A lasting key for repair alone would keep the leak, and be pushed out of those 16 all the same.

**Open.** So with `[link2]` a key lasts 250 ms, and nonces repeat for the rest of that time. Once 0.3.0 need not work, delete `LastingKeys`.

**Tests.** `test_resumed_sender.py`, where two fibres are marked `open_bug`, and `TransmitterTest.MemoryThatIsResumedTwiceRepeatsNoKeyAndNonce`, in which `fork()` is the snapshot.
No virtual machine was resumed. Receivers of 0.3.0 were tried in a one-off run, on one fibre and on two, through three outages each.
