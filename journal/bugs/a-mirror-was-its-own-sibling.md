# A mirror was its own sibling

**Found by** a model-run test of the operator's tools. With one list of siblings on every mirror, a mirror that found damage heard that "a sibling" was rebuilding for it, and served wrong rows for good.

**Cause.** A mirror publishes its own state and then asks all siblings, and nothing noticed that one of them was itself.

**Fix.** A mirror answers no request from its own process. It knows one by the TLS client random, since wildcards, names and NAT defeat comparing addresses. The wire is unchanged.

**Cost.** None. A mirror whose only sibling is itself behaves as if its sibling were down.

**Test.** `test_damage_is_mended_though_every_mirror_has_the_same_list_of_siblings`.
