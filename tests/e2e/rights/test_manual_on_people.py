"""The commands of docs/people.md do what that page says."""

import re
from contextlib import closing

import psycopg
import pytest
from small_labs import FOR_READERS, bring_up
from steps import ended, within

from lab.build import CHECKOUT


def test_a_person_is_added_renewed_and_removed(new_lab):
    page = (CHECKOUT / "docs/people.md").read_text()
    add, renew, change_password, remove = re.findall(r"^```sql\n(.*?)^```", page, re.M | re.S)
    lab = new_lab(FOR_READERS)
    bring_up(lab)
    h = lab.historian

    def run(command):
        h.primary.sql(command)
        h.sync()

    def log_in(password):
        return closing(h.mirrors[0].connect(user="bob", password=password))

    run(add)
    with within(30, lambda: log_in("bob-password")) as session:
        run(renew)
        assert not ended(session)
        run(change_password)
        assert ended(session)
    with within(30, lambda: log_in("another-password")) as session:
        run(remove)
        assert ended(session)
    with pytest.raises(psycopg.OperationalError):
        log_in("another-password")
