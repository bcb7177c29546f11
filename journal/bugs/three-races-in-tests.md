# Three races in tests

**Found by** CI, each once in three runs. The tests were wrong, and no assertion has changed.

| Test | Cause | Fix |
|---|---|---|
| `test_disclose_tells_how_often_the_sender_commits` | With no mirrors, nothing waited for the sender, which read its configuration while the test was rewriting it | `bring_up` waits for each sender's status |
| `test_a_busy_plant_and_its_mirrors_prove_each_other` | It [took a vacuum for granted](a-test-took-a-vacuum-for-granted.md) | `make_visible` |
| `test_no_part_of_a_running_transaction_is_seen_when_pg_subtrans_changes` | It committed, as it left, on a session that the standby's restart had rightly ended | It only closes the connection |

## Two more, found by a run of CI on a loaded machine

- `test_catalog_locked_as_the_link_goes.py` asked the mirror by SQL whether it had replayed a lock on a catalog. That login could wait for the very lock. It now reads the status.
- `test_directory_used_again.py` started one mirror in a directory of another's, which the lab gave to the nodes' user only as that other started. It is now given first.
