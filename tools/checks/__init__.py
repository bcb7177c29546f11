"""What scripts/lint and scripts/test are made of. docs/internals/testing.md describes them."""
