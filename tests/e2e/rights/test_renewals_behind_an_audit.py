"""While an audit holds replay back, an ALTER ROLE ends that role's sessions unless it only gives more."""

from contextlib import ExitStack, closing

import pytest
from small_labs import FOR_READERS, bring_up
from steps import ended, within

RENEW = "ALTER ROLE {0} VALID UNTIL '2099-01-01'"
PASSWORD = "ALTER ROLE {0} PASSWORD 'new'"
LIMITED = "VALID UNTIL '2098-01-01' CONNECTION LIMIT 40"
# What each role has at first, and the transactions that follow.
SPARED = {
    "renewed": (LIMITED, [RENEW]),
    "for_ever": (LIMITED, [RENEW, "ALTER ROLE {0} VALID UNTIL 'infinity' CONNECTION LIMIT -1"]),
    "raised": ("CONNECTION LIMIT 40", ["ALTER ROLE {0} CONNECTION LIMIT 50"]),
    "unlimited": ("", ["ALTER ROLE {0} VALID UNTIL 'infinity'"]),
    "in_an_image": (LIMITED, ["CHECKPOINT", RENEW]),
}
ENDED = {
    "shortened": (LIMITED, ["ALTER ROLE {0} VALID UNTIL '2097-01-01'"]),
    "given_an_expiry": ("", [RENEW]),
    "lowered": (LIMITED, ["ALTER ROLE {0} CONNECTION LIMIT 0"]),
    "with_no_login": (LIMITED, [RENEW + " NOLOGIN"]),
    "with_no_password": (LIMITED, [RENEW + " PASSWORD NULL"]),
    "password_in_an_image": (LIMITED, ["CHECKPOINT", RENEW + " PASSWORD 'new'"]),
    "password_before": (LIMITED, [PASSWORD, RENEW]),
    "password_after": (LIMITED, [RENEW, PASSWORD]),
    "dropped": (LIMITED, [RENEW + "; DROP ROLE {0}"]),
    "after_a_rewrite": (LIMITED, [f"BEGIN; {RENEW}; ROLLBACK", "VACUUM FULL pg_authid", PASSWORD]),
    "split": (LIMITED, []),  # The test commits another role's change within this one's transaction.
}


@pytest.mark.parametrize("compression", ["off", "pglz", "lz4", pytest.param("zstd", marks=pytest.mark.long)])
def test_only_a_renewal_is_spared(new_lab, compression):
    settings = {"autovacuum": "off", "wal_compression": compression}
    lab = new_lab(FOR_READERS, primary_settings=settings, mirrors=0, audit_mirrors=1)
    plant, (mirror,) = lab.historian.primary, lab.historian.mirrors
    plant.sql("CREATE TABLE staging ()")
    roles = SPARED | ENDED
    for role, (first, _) in roles.items():
        plant.sql(f"CREATE USER {role} PASSWORD 'old' {first} IN ROLE pgdiode_readers")
    bring_up(lab)
    with ExitStack() as stack:
        sessions = {
            role: stack.enter_context(closing(mirror.connect(user=role, password="old"))) for role in roles
        }
        sessions["renewed"].execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT FROM staging")
        plant.sql("TRUNCATE staging")
        with plant.connect() as admin:
            admin.execute("BEGIN; ALTER ROLE split VALID UNTIL '2001-01-01'")
            plant.sql(RENEW.format("renewed"))
            admin.execute(f"SAVEPOINT s; {RENEW.format('split')}; ROLLBACK TO s; COMMIT")
        for role, (_, changes) in roles.items():
            for change in changes:
                plant.sql(change.format(role))
        within(60, lambda: all(ended(sessions[role]) for role in ENDED))
        assert {role for role in roles if ended(sessions[role])} == set(ENDED)
        assert not within(10, lambda: [role for role in SPARED if ended(sessions[role])], 0.5)
