# A new database took over the old one's doubts

**Found by** a full run of the tests under load: `test_a_patch_that_leaves_the_page_out_shows_a_lone_mirror_that_it_is_wrong` never got the plant's answer. It failed 1 of 48 reruns.

**How it showed.** A patch showed a lone mirror that a page was wrong. It built a new database, which then withheld the same 91 pages for good. No answer was wrong.

**Cause.** The prover knew a database by its base copy and that copy's end, and both are the same for a second database from that copy. So it kept the doubts.
A patch's digest covers many pages at once, so no later hearing could end them. The test had passed only because its query came in the quarter of a second before the prover withheld them again.
A mirror that halts for damage forgets its doubts, which hid this until a lone mirror was made to serve on while it rebuilds.

**Wrong guess.** That the mirror was not `live` at the hearing, and never rebuilt.

**Fix.** A database is also known by the number of its directory. The new one is compared with the patch afresh. That number is kept in spare bits of `proof`, whose older files open as before.

**Test.** The same test now waits until the new database is proven, and asks again. It then fails each time without the fix.
