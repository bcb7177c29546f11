# A person on a hub lacked their own settings

**Found by** model-run trials of the hub's settings.

**How it showed.** A person's role had `DateStyle = MDY` on every plant, and the last mapping's had `DMY`. Their queries with dates failed.
They could run `ALTER ROLE ... SET` on the hub, but a restart forgot it, and a day's count then went from 15 to 24.

**Cause.** The hub read one role's settings at each plant, and makes its database anew at each start.

**Fix.** The survey reads `pg_db_role_setting` for the mapped roles. Where a person's roles agree, the hub gives the person that value. Each scan still compares it with the mirror's.
A person's own `ALTER ROLE ... SET` is refused, as on a mirror.

**Cost.** A person must put their own settings in the connection's options.

**What failed.** Asking the mirrors at each login was rejected, since a historian that is down would delay everybody. So was saving `ALTER ROLE` to a file afterwards, since a crash could lose what had been confirmed.

**Still open.** If only the last mapping's role has a setting, the hub cannot see the value of the plant's configuration files. It tries PostgreSQL's default, and queries fail if that is wrong.

**Test.** `test_settings_of_the_plants.py` and `test_settings_that_a_restart_forgets.py`, in `tests/e2e/hub`.
