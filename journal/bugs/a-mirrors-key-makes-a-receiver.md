# A mirror's key file can pose as a receiver (K22, open)

**Found by** reading the design. A model-written test makes a receiver's file from a mirror's, and a mirror takes that node's word.

**Cause.** All corporate nodes prove themselves by one channel key. The holder needs a receiver's address too, since mirrors dial. He can then withhold frames,
or testify falsely, so that a mirror with an old disk opens early or a sound one stays closed. He can have no WAL accepted that the plant did not sign.

**Why it is not fixed.** No code was changed.

- A mirror must accept a receiver of 0.3.0, whose whole proof is the channel key. Whoever has that key can run the same handshake. A new proof could be demanded only by an option, or of
  a receiver that has given it before, and a mirror on an old disk has forgotten that.
- A receiver's one further secret is the link key. A mirror's file holds nothing by which to check a proof of it: its export key is derived from that, but the poser has the same file.
  It would take a public key for receivers in every mirror's file, and so a new enrolment.
- The rest is the key's job. `accept-clock`, `name-plant` and `reseed --all` are given on any mirror, mirrors pass the roll on, and they seed each other.
- A receiver could refuse frames from a holder that lacks the link key. That gains nothing while mirrors pass on the roll, and the frames must be signed anyway.

**Test.** `test_a_mirrors_key_file_does_not_make_a_receiver`, marked `open_bug`.
