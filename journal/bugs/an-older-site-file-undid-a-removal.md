# An older site file undid a removal

**Found by** a model-run test of the operator's commands.

**How it showed.** One machine missed the removal of a person. A later `site apply` there let him in again everywhere.

**Cause.** A machine stored any file that it was sent.

**Fix.** Each machine keeps the digests of the files that it has taken, and a delivery carries the sender's. One from a machine that has not had the latest is refused. An old copy on the same machine has no such mark, so the record also holds the logins, memberships and directory groups that were removed. Only `--force` brings one back.

**Cost.** A new file in the service's directory, and two optional fields in a delivery. A delivery from 0.5.0 has no history, so only its content is checked. An old copy on the same machine can still undo a setting or a mapping, since that is also how an edit is taken back. `test_old_copy_of_the_site_file.py` shows it.

**What failed.** A set of digests was ruled out on paper. Adding a person and removing him gives the first file again, which the machine that missed the removal knows. So digests are counted.

**Still open.** A refused file shuts out nobody whom it removes. An old copy also lacks everybody who was added since, so its removals cannot simply be taken. No code was tried. `test_removal_in_a_refused_file.py` shows it.

**Test.** `test_a_machine_that_missed_a_removal_does_not_undo_it` and the last two in `tests/e2e/sites/test_changes_that_are_undone.py`, and `applied_record_test.cc`.
