"""A command that returns rows is bound to a named portal, and FETCH runs it."""

import pytest
from kits.clients import bind
from small_labs import FOR_READERS, bring_up
from steps import add_readings, records
from verdict import promise

from lab import wait_for
from lab.plant import PATIENCE


@pytest.mark.parametrize("text", ["CALL total(NULL)", "SELECT count(*) AS total FROM readings"])
def test_the_log_has_its_text(new_lab, text):
    lab = new_lab(FOR_READERS, config={"mirror": {"log.readers": "statements"}})
    h, mirror = lab.historian, lab.historian.mirrors[0]
    add_readings(h)
    h.primary.sql("CREATE PROCEDURE total(INOUT n bigint) LANGUAGE sql AS 'SELECT count(*) FROM readings'")
    bring_up(lab)
    with mirror.connect() as session:
        session.execute("BEGIN")
        session.pgconn.prepare(b"bound", text.encode())
        bind(session, b"bound")
        assert session.execute("FETCH bound").fetchone() == (100,)
        session.execute("SELECT 'the end'")
    wait_for(lambda: "the end" in str(records(mirror)), "the session's records", PATIENCE)
    texts = [record.get("text") for record in records(mirror)]
    promise(texts.count(text) == 1, texts[-4:])
