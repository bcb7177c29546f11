# Two commands gave secrets away

**Found by** model-run tests of rights and of the operator's commands.

**How it showed.** `site render` wrote people's password hashes for all to read. `disclose` printed the value of `app.jwt_secret`.

**Cause.** Every new file got mode 644, and the report held the whole inventory.

**Fix.** The hub's and the fleet page's rendered files are closed as the site file is. The report names each setting that has a dot in its name, without its value.

**Cost.** The report no longer shows an extension's harmless values either.

**Test.** `test_rendered_files_keep_the_peoples_hashes_from_other_users` in `tests/e2e/sites/test_commands_that_accept_too_much.py`, and `test_disclose_prints_no_secret_of_a_custom_setting` in `tests/e2e/test_secrets.py`.
