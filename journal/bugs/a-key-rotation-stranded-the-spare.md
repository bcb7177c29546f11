# A key rotation stranded the spare

**Found by** a model-run test that followed the manual.

**It showed** only at the next takeover. The spare sent under the revoked key, and the sound sender came back as its spare. Every status had been green.

**Cause.** The manual named one key file, and the senders never compared their keys.

**Fix.** The notice carries 13 bits of the key's id. A sender whose key differs is unfit, unless its file has the other's as an earlier key. So every node warns,
and the work goes to the newer key. What was sent under an earlier key does not count as sent, since it may have been revoked.
`keys revoke` still goes ahead, because a key may have to go at once.

**Cost.** If the spare gets the new file first, it takes over. One rotation in 8,192 is not noticed.

**Tests.** `test_a_key_rotation_does_not_silently_strand_the_spare`, `test_what_a_spare_has_sent_under_a_revoked_key_is_sent_again`, and `duty_test.cc`.
