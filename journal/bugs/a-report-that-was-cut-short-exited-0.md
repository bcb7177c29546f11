# A report that was cut short exited 0

**Found by** a model-run test of the operator's tools. `verify` and `logbook` exited 0 with their output on a full disk, and `disclose` aborted.

**Cause.** `main` ignored the last flush of standard output. Output beyond one buffer made `fmt::print` throw, and nothing caught that.

**Fix.** Every command of `pgdiode` now fails, and says why, if a write to standard output has failed. A status that is already nonzero stays.

**Cost.** A command that changes something, such as `keys rotate`, can exit 1 after the change was made. The message says so.

**Tests.** `test_verify_fails_if_its_report_cannot_be_written` and `test_a_report_beyond_one_buffer_fails_without_a_crash`.
