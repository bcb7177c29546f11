"""The commands of docs/past.md do what that page says, and so does `scripts/lab restore`."""

import re
import shlex
import shutil
import subprocess
from datetime import timedelta

import psycopg
import pytest
from restore_tools import KEEPS_PAST, answer, restore, wait_for_answer, wait_until_kept
from small_labs import FOR_READERS, bring_up
from steps import ended

from lab import wait_for
from lab.build import CHECKOUT
from lab.past import Refused
from lab.site import launch_arguments

_PAGE = (CHECKOUT / "docs/past.md").read_text()
_COUNT = "SELECT count(*) FROM readings"


def lose_rows(new_lab):
    """Returns the lab, and a moment before the loss."""
    lab = new_lab(FOR_READERS, config=KEEPS_PAST, primary_settings={"timezone": "Asia/Tokyo"})
    h = lab.historian
    h.primary.sql("CREATE TABLE readings (tag int PRIMARY KEY); CREATE TABLE alarms AS SELECT 1 n")
    h.primary.sql("INSERT INTO readings SELECT generate_series(1, 900)")
    bring_up(lab)
    h.primary.sql("INSERT INTO readings SELECT generate_series(901, 1000)")
    then = wait_until_kept(h)
    h.primary.sql("DELETE FROM readings; DROP TABLE alarms")
    h.primary.sql("ALTER SYSTEM SET timezone = 'Europe/Oslo'")
    h.primary.sql("SELECT pg_reload_conf()")
    wait_for_answer("Europe/Oslo", h.mirrors[0], "SHOW timezone")
    wait_until_kept(h)
    return lab, then


def test_each_task_of_the_page(new_lab, cleanup):
    lab, then = lose_rows(new_lab)
    h, home = lab.historian, lab.site.home
    (mirror,) = h.mirrors
    ours = {
        "pgdiode": lab.site.program("pgdiode"),
        "psql": h.primary.bin_dir / "psql",
        "mirror.toml": mirror.home / "pgdiode.toml",
        "north.mirror.key": h.key_file("mirror"),
        "2027-01-05 14:03:00-05": str(then),
    }
    spans, serve, allow, copy_rows, write_out, from_copy, drill, logbook = (
        [ours.get(word, word) for word in shlex.split(command)]
        for command in re.findall(r"^```sh\n(.*?)^```", _PAGE, re.M | re.S)
    )
    (where_am_i,) = re.findall(r"^```sql\n(.*?)^```", _PAGE, re.M | re.S)

    def start(command):
        assert command[1:8] == ["restore", "--config", ours["mirror.toml"], "--at", str(then), *serve[6:]]
        return restore(h, then, *command[8:])  # The same, on a port of the lab's.

    lab.site.run(spans)
    with start(serve) as past, start(allow) as allowing:
        assert past.sql(where_am_i)[0][:2] == ("past", then)
        assert (past.value(_COUNT), past.value("SHOW timezone")) == (1000, "Asia/Tokyo")
        assert (answer(past, "TABLE alarms"), answer(allowing, "TABLE alarms")) == ("denied", 1)
        with pytest.raises(psycopg.errors.ReadOnlySqlTransaction):
            past.operator.sql("DELETE FROM readings")
        lab.site.run([copy_rows[0], past.dsn, *copy_rows[2:]])
        assert (home / "rows.csv").read_text() == "7\n"
    assert list(mirror.data_dir.glob("*restore*")) == []

    lab.site.run(write_out)
    control = lab.site.run([h.primary.bin_dir / "pg_controldata", "january"]).stdout
    assert re.search(r"cluster state: +shut down$", control, re.M)

    assert " passed: " in lab.site.run(drill).stdout
    assert "read 1001 rows in 2 tables" in lab.site.run([*drill, f"--at={then}"]).stdout

    mirror.stop()
    shutil.move(mirror.data_dir / "vault", home / "copy-of-vault")
    assert lab.site.run(drill, check=False).returncode == 1
    record = lab.site.run(logbook).stdout
    assert [record.count(words) for words in (" passed: ", " FAILED: ", "allowing public.alarms")] == [
        2,
        1,
        1,
    ]

    mirror.wipe()
    launch = launch_arguments([*from_copy, f"--work-dir={home}"], lab.site.popen_arguments())
    alone = cleanup.enter_context(subprocess.Popen(stdout=subprocess.PIPE, text=True, **launch))
    cleanup.callback(alone.terminate)
    _, operator, readers = (alone.stdout.readline() for _ in range(3))
    assert readers.startswith("Readers cannot log in")
    with psycopg.connect(operator.partition(": ")[2]) as session:
        assert session.execute(_COUNT).fetchone() == (1000,)
        assert session.execute("SHOW listen_addresses").fetchone() == ("",)


def test_readers_need_a_running_mirror_and_a_bad_time_is_refused(new_lab):
    lab, then = lose_rows(new_lab)
    h = lab.historian
    (mirror,) = h.mirrors
    for at, why in {
        then.replace(tzinfo=None): "no time zone",
        then + timedelta(days=1): "(?s)in the future.*nearest time",
        then - timedelta(days=1): "(?s)before the oldest.*nearest time",
    }.items():
        with pytest.raises(Refused, match=why):
            restore(h, at)
    for example in re.findall("`([^`]+)`", _PAGE.partition("| Form |")[2].partition("\n\n")[0]):
        if example != "2A/7F0012C8":  # It would be waited for.
            assert "cannot be restored" in mirror.run("drill", f"--at={example}", check=False).stderr

    assert " passed: " in mirror.run("drill", "--at=0 seconds ago").stdout

    def script(*arguments):
        command = [CHECKOUT / "scripts/lab", *arguments, f"--dir={lab.directory}"]
        return subprocess.run(command, capture_output=True, text=True)

    refused = script("restore", mirror.name, "--at=2027-01-05 14:03")
    assert refused.returncode != 0 and "no time zone" in refused.stderr
    dsn = script("restore", mirror.name, f"--at={then}").stdout.splitlines()[-1]
    with psycopg.connect(dsn, autocommit=True) as session:
        assert session.execute(_COUNT).fetchone() == (1000,)
        mirror.stop()
        past = restore(h, then)
        assert "no running mirror can say" in past.log()
        assert (answer(past, _COUNT), past.operator.value(_COUNT)) == ("no login", 1000)
        wait_for(lambda: ended(session), "the reader to be shut out")
    mirror.start()
    wait_for_answer(1000, past, _COUNT)

    assert script("down").returncode == 0
    assert not past.running
    with pytest.raises(psycopg.OperationalError, match="Connection refused"):
        psycopg.connect(dsn)
