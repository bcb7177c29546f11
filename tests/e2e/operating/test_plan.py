"""`pgdiode plan` measures a plant's WAL files, and forecasts the spool that a real sender then fills."""

import re
import shutil
import subprocess

from story import wait_for_copy, wait_until_sent

from lab import build

UNITS = {"k": 1e3, "M": 1e6, "G": 1e9, "T": 1e12}
SCHEMA = "CREATE TABLE samples (tag int, ts timestamptz, value float8, PRIMARY KEY (tag, ts))"
INSERT = (
    "INSERT INTO samples SELECT n, now(), round((100 + random())::numeric, 2) FROM generate_series(1, %s) n"
)


def plan(*arguments):
    command = [build.program("pgdiode"), "plan", "--rate-mbit=800", *arguments]
    return subprocess.run(command, capture_output=True, text=True)


def test_the_spool_is_within_a_factor_of_two_of_the_forecast(start_lab, tmp_path):
    h = start_lab(receivers=1, mirrors=0, primary_settings={"wal_keep_size": "256MB"}).historian
    wait_for_copy(h)
    plant = h.primary.connect()
    plant.execute(SCHEMA)

    def sizes():
        wait_until_sent(h)
        spool = sum(file.stat().st_size for file in (h.sender.data_dir / "spool").iterdir())
        return spool, float(plant.execute("SELECT pg_current_wal_lsn() - '0/0'").fetchone()[0])

    for readings, commits in (20, 150), (1000, 40), (20_000, 5):
        (before,) = plant.execute("SELECT pg_walfile_name(pg_switch_wal())").fetchone()
        first = sizes()
        for _ in range(commits):
            plant.execute(INSERT, [readings])
            wait_until_sent(h)
        spool, wal = (b - a for a, b in zip(first, sizes()))
        archive = tmp_path / str(readings)
        archive.mkdir()
        for file in (h.primary.data_dir / "pg_wal").glob("0*"):
            if file.name[:24] > before:
                shutil.copy(file, archive)

        report = plan(f"--wal-dir={archive}", "--wal-mb-per-s=0.35").stdout
        number, unit = re.search(r"hour of log in a spool +([\d.]+) (.)B", report).groups()
        ratio = float(number) * UNITS[unit] / (0.35e6 * 3600 * spool / wal)
        print(f"{readings} readings a commit: the forecast is {ratio:.2f} of the spool")
        assert 0.5 < ratio < 2, report

    for file in archive.iterdir():
        file.write_bytes(file.read_bytes()[:50])
    assert "too few commits" in plan(f"--wal-dir={archive}").stderr
    assert "holds no WAL segments" in plan(f"--wal-dir={tmp_path}").stderr
    assert "give --wal-dir or --wal-mb-per-s" in plan().stderr


def test_the_padding_after_a_switch_is_not_taken_for_wal_that_packs(create_lab):
    primary = create_lab(
        receivers=1, mirrors=0, primary_settings={"wal_keep_size": "256MB"}
    ).historian.primary
    plant = primary.connect()
    plant.execute(SCHEMA)

    def packing(switches):
        plant.execute("TRUNCATE samples")
        (before,) = plant.execute("SELECT pg_walfile_name(pg_switch_wal())").fetchone()
        for commit in range(30):
            plant.execute(INSERT, [500])
            if switches and commit % 10 == 5:
                plant.execute("SELECT pg_switch_wal()")
        archive = primary.home / f"archive-{switches}"
        archive.mkdir()
        for file in (primary.data_dir / "pg_wal").glob("0*"):
            if file.name[:24] > before:
                (archive / file.name).hardlink_to(file)
        return float(re.search(r"Packing +([\d.]+)", plan(f"--wal-dir={archive}").stdout)[1])

    padded, plain = packing(switches=True), packing(switches=False)
    print(f"it packs {padded} times with padding, and {plain} without")
    assert 0.5 < padded / plain < 1.5
