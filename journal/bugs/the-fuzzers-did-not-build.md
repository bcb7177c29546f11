# The fuzzers did not build

**Found by** a model-run check of release 0.5.1.

**How it showed.** `scripts/fuzz` failed to compile two of the hub's files.

**Cause.** Two fixes had used `std::views::keys` and `std::ranges::stable_partition`. Debian's clang 14 cannot compile the views of its C++ library. CI builds with g++ alone, so it did not notice.

**Fix.** Both use algorithms that need no view.

**Cost.** None.

**What failed.** Nothing.

**Test.** `scripts/fuzz`, which CI does not run.
