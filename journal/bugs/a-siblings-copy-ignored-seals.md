# A sibling's copy ignored seals

**Found by** a model-run trial of seals.

**How it showed.** A sequence's page rotted under the same checksum. A mirror that was built from that one gave 17 for 70001. When the first rebuilt from the second, both called the finding pgdiode's mistake.

**Cause.** A copied file was stamped as checked if its tags matched the sibling's manifest. Nothing looked at its seals until the next scrub. A finding that comes back in a stamped file counts as a mistake.

**Fix.** A file with seals gets no stamp, so the first start checks it.

**Cost.** Those files are read once more before the mirror opens.

**What failed.** Nothing.

**Test.** `test_a_wrong_page_does_not_spread_through_a_siblings_copy`.
