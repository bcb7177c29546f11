"""A mirror records every login, and every statement if asked, and takes PostgreSQL's harmless settings."""

import contextlib
import os
import signal
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from steps import lsn_number, records, set_limit

from lab import wait_for


def test_each_login_and_refusal_is_recorded_even_while_the_mirrors_process_is_frozen(start_lab):
    h = start_lab(receivers=1, mirrors=1).historian
    mirror = h.mirrors[0]
    before = h.primary.lsn()
    h.sync()
    os.kill(mirror.pid, signal.SIGSTOP)
    known = len(records(mirror))
    with mirror.connect() as reader:
        reader.execute("SELECT 1")
        reader.execute("""DO $$ BEGIN RAISE LOG E'\\n{"event":"forged"}'; END $$""")
        pid = reader.info.backend_pid
    for login in ({"password": "wrong"}, {"user": 'x"\n{"event":"forged"}'}):
        with pytest.raises(psycopg.OperationalError):
            mirror.connect(sslmode="require", **login)
    mirror.kill()

    login, wrong, stranger = records(mirror)[known:]
    assert lsn_number(login.pop("lsn")) >= lsn_number(before) and login.pop("time").endswith("Z")
    assert login == {
        "node": mirror.name,
        "event": "login",
        "session": f"[{pid}] reader@postgres",
        "person": "reader",
        "address": "127.0.0.1",
        "role": "reader",
        "database": "postgres",
    }
    assert (wrong["event"], wrong["address"]) == ("refusal", "127.0.0.1")
    assert "password authentication failed" in wrong["text"]
    assert stranger["person"] == 'x"\n{"event":"forged"}'


@pytest.mark.parametrize("level", ["logins", "statements"])
def test_nobody_reads_without_a_record_while_the_log_is_full(start_lab, level):
    lab = start_lab(receivers=1, mirrors=1, config={"mirror": {"log.readers": level}})
    mirror = lab.historian.mirrors[0]
    # New sessions inherit a limit on the size of files, and only the log is beyond it.
    with mirror.log_file.open("a") as log:
        log.write("padding\n" * (1 << 18))
    set_limit(lab, mirror.process_titled("startup").ppid(), "fsize", 1 << 20)
    if level == "statements":
        with pytest.raises(psycopg.OperationalError, match="could not write to the log of readers"):
            mirror.connect()
    else:
        sessions = [f"[{mirror.value('SELECT pg_backend_pid()')}] reader@postgres" for _ in range(3)]
        wait_for(
            lambda: [record["session"] for record in records(mirror)[-3:]] == sessions, "the records", 30
        )


def test_no_statement_is_left_out_and_the_operators_settings_apply(start_lab):
    settings = {
        "log.readers": "statements",
        "postgres.settings.work_mem": "77MB",
        "postgres.settings.statement_timeout": 90_000,
        "postgres.settings.random_page_cost": 1.5,  # The plant's value gives way.
    }
    options = dict(receivers=1, mirrors=1, initdb_args=["--encoding=WIN1252"], config={"mirror": settings})
    mirror = start_lab(**options).historian.mirrors[0]
    shown = [mirror.value(f"SHOW {name}") for name in ("work_mem", "statement_timeout", "random_page_cost")]
    assert shown == ["77MB", "90s", "1.5"]

    # Many more than the 100 other messages that the log takes in a second.
    statements = [f"SELECT {number}" for number in range(300)]
    statements += ["SELECT '" + '€"\\\n\x1b' * 3000 + "'", "BEGIN; SELECT 1 / 0", "SELECT '€'", "ROLLBACK"]

    def read(_):
        with mirror.connect(client_encoding="UTF8") as reader:
            for statement in statements:
                with contextlib.suppress(psycopg.DataError, psycopg.errors.InFailedSqlTransaction):
                    reader.execute(statement, prepare=False)
            reader.execute("SELECT %s::text", ["é"])
            return f"[{reader.info.backend_pid}] reader@postgres"

    with ThreadPoolExecutor(4) as pool:
        sessions = list(pool.map(read, range(4)))
    for session in sessions:
        login, *others = (record for record in records(mirror) if record["session"] == session)
        texts = "".join(record["text"] + ("" if record.get("continues") else "\0") for record in others)
        assert texts.split("\0") == [*statements, "SELECT $1::text", "$1 = 'é'", ""]
