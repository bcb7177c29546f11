# An old key file undid `revoke --everything`

**Found by** a model-run test of the operator's tools. The previous file was taken up in silence, and the old key's export was imported.

**Cause.** Nodes compared only whether a key was revoked, and not how far.

**Fix.** `--everything` is final. Nodes refuse a file that widens it, and so does `--again`. The file from before an `--again` is still accepted, since it only trusts the key less.

**Cost.** A mistaken `--everything` needs a new base copy. **Test.** `test_an_old_key_file_does_not_undo_a_revocation_of_everything`.
