# A driver's date style passed for a choice

**Found by** a model-run test of clients and connectors.

**It showed** where one plant had `iso, dmy` and another `iso, mdy`. By JDBC and ODBC, the hub counted 354 days from `'01/12/2026'` for the plant's 31. By libpq it refused.

**Cause.** Both drivers send `DateStyle = ISO`. PostgreSQL completes that with the server's order, and the hub took any value of the session's for a choice.

**Fix.** The wrapper sees each value before PostgreSQL completes it, and notes whether it names an order. If not, only its style goes to the mirrors, and the order counts as not chosen.

**Cost.** Where plants differ in `DateStyle`, those drivers' queries of dates now fail until somebody chooses, as libpq's did.

**Test.** `tests/e2e/hub/test_settings_that_drivers_send.py`.
