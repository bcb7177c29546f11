"""In a site, everyday clients reach a historian, its past and a family by the manual's names for them."""

import contextlib
import re
import subprocess
from datetime import datetime, timedelta, timezone
from urllib.parse import quote

import pyodbc
from guided_site import get

from lab import wait_for
from lab.build import CHECKOUT

_PAGE = (CHECKOUT / "docs/past.md").read_text()
_PASSWORD = "alice-password"
_QUERY = "SELECT count(*) FROM readings WHERE tag < ?"


def run(*command):
    return subprocess.run(command, stdout=subprocess.PIPE, text=True, check=True, timeout=300).stdout.strip()


def manuals(start):
    return re.search(f"(?m)(?:`|^    )({start}[^`\n]*)", _PAGE)[1]


def answers(site, name, query=_QUERY):
    """Of psql, JDBC, ODBC and pandas."""

    def typed(start, spell=str):
        return re.sub(r"north(@|%40)2027-01-05.14:03-05", lambda _: spell(name), manuals(start))

    fixed = query.replace("?", "10")
    yield site.a.run(typed('psql "host=10.1.0.12') + f' -Atc "{fixed}" 2>/dev/null', PGPASSWORD=_PASSWORD)
    url = typed("jdbc:", quote) + f"?user=alice&password={_PASSWORD}"
    java = ["java", "-cp", "/usr/share/java/postgresql.jar", CHECKOUT / "tests/e2e/clients/Ask.java"]
    yield run(*java, url, query, "10")
    source = (
        f"Driver=PostgreSQL Unicode;Server=10.1.0.12;Port=5440;Uid=alice;Pwd={_PASSWORD};SSLMode=require;"
    )
    with contextlib.closing(pyodbc.connect(source + typed("Database="))) as session:
        yield str(session.execute(query, 10).fetchval())
    program = f"import pandas, sys; print(pandas.read_sql('{fixed}', sys.argv[1]).iat[0, 0])"
    url = typed("postgresql://alice", quote).replace("alice@", f"alice:{_PASSWORD}@")
    yield run("/usr/bin/python3", "-c", program, url)


def test_psql_jdbc_odbc_and_pandas(site):
    def ask(name, query):
        command = f"psql \"host=10.1.0.12 port=5440 user=alice dbname='{name}'\" -Atc '{query}' 2>/dev/null"
        return site.a.attempt(command, PGPASSWORD=_PASSWORD).stdout.strip()

    def is_kept(moment):
        return (get("http://10.1.0.11:25001/status")["past"]["until_ms"] or 0) > moment * 1000

    hub = site.hub("corp-b").replace('role = "engineering"', 'role = "engineering"\ndirect = true')
    hub += re.search(r"(?s)```toml(\n\[\[hub.family.*?)```", (CHECKOUT / "docs/historians.md").read_text())[1]
    site.start(f"past.keep_days = 35\npast.server_memory_mb = 256\n{manuals('past.allow = ')}\n{hub}")
    north = site.join()
    north.sql("\\connect historian\nSET ROLE collector; CREATE TABLE sqlt_data_1_2026_11 AS SELECT 11 n")
    wait_for(lambda: ask("north", "TABLE sqlt_data_1_2026_11") and is_kept(0), "a route", 300, 0.5)
    then = datetime.now(timezone(timedelta(hours=1)))
    north.sql("\\connect historian\nDELETE FROM readings WHERE tag > 0; DROP TABLE sqlt_data_1_2026_11")
    months = (f"CREATE TABLE sqlt_data_1_2027_0{n} AS SELECT {n} n UNION SELECT 10" for n in (1, 2))
    north.sql(f"\\connect historian\nSET ROLE collector; {'; '.join(months)}")
    wait_for(lambda: ask("north", "SELECT count(*) FROM readings") == "1000", "the deletion", 180, 0.5)
    wait_for(lambda: is_kept(then.timestamp()), "the vault to have that moment", 180, 0.5)

    assert list(answers(site, "north")) == ["1000"] * 4
    assert list(answers(site, f"north@{then}")) == ["10000"] * 4
    assert ask(f"north@{then}", "SELECT n, inet_server_port() FROM sqlt_data_1_2026_11") == "11|31001"

    wait_for(lambda: ask("historian", "SELECT count(n) FROM sqlt_data") == "4", "the family", 180, 0.5)
    assert list(answers(site, "historian", "SELECT sum(n) FROM sqlt_data WHERE n < ?")) == ["3"] * 4
