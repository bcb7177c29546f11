# An import evicted itself

**Found by** a model-run test of the manual's procedures.

**It showed** as "Imported", exit 0, and a mirror that stayed halted. The gap was twice the receiver's quota.

**Cause.** A receiver protects an imported run up to three quarters of its room, and then evicts its start. `import` never looked.

**Fix.** `import` stores as much as will be protected, checks that the receiver holds it, and fails with the `--from` for the next part.
To wait for the mirrors instead would let one that was retired in the gap block every import. A large import costs several commands.

**Test.** `test_an_import_that_succeeds_resumes_the_mirror`.
