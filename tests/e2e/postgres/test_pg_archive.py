"""Stock pg_receivewal archives the plant's WAL from a mirror."""

import subprocess
from pathlib import Path

import psycopg
import pytest
from certificates import issue
from plant_tools import PATIENCE, SMALL_SEGMENTS, Spare, Writer, assert_mirrored, recycle_wal, write_wal
from psycopg.conninfo import make_conninfo
from story import position

from lab import ports, wait_for

pytestmark = pytest.mark.three_versions


def files(directory):
    return {path.name: path for path in directory.iterdir() if path.is_file() and path.suffix != ".partial"}


def test_an_archive_equals_the_primarys_files_and_can_do_nothing_else(create_lab, pg_bin):
    lab = create_lab(initdb_args=SMALL_SEGMENTS, primary_settings={"wal_keep_size": "1GB"})
    h, site = lab.historian, lab.site
    first, spare, mirror = h.primary, Spare(lab, 1), h.mirrors[0]
    vault, stranger = issue(site, "vault"), issue(site, "stranger")
    clients, archive = site.home / "archivers.crt", site.home / "archive"
    # As saved on Windows.
    clients.write_bytes(b"\xef\xbb\xbf" + vault.certificate.read_bytes().replace(b"\n", b"\r\n"))
    port = first.port - first.port % ports.BLOCK + ports.BLOCK - 2
    mirror.configure({"archive.listen": f"127.0.0.1:{port}", "archive.clients": str(clients)})
    for directory in (archive, site.home / "space"):
        directory.mkdir()
        site.hand_over(directory)
    lab.start()
    lab.wait_until_ready()

    def command(*options, who=vault, **keywords):
        keys = {"sslcert": str(who.certificate), "sslkey": str(who.key)} if who else {}
        dsn = make_conninfo(f"host=127.0.0.1 port={port} sslmode=require", **keys, **keywords)
        return [Path(pg_bin, "pg_receivewal"), "-d", dsn, "-D", archive, "--no-loop", *options]

    def archive_all():
        h.primary.sql("SELECT pg_logical_emit_message(true, 'test', ''), pg_switch_wal()")
        site.run(command("--endpos", h.primary.lsn()), timeout=PATIENCE)

    def refusal(command):
        done = site.run(command, check=False, timeout=PATIENCE)
        assert done.returncode != 0
        return done.stderr

    archive_all()
    # The standby's own WAL has this record rewritten.
    first.sql(f"CREATE TABLESPACE space LOCATION '{site.home / 'space'}'")
    first.sql("DROP TABLESPACE space")
    write_wal(first, 3)
    archive_all()

    # While the archiver is away, the mirror goes on, and the plant fails over.
    spare.follow()
    write_wal(first, 3)
    recycle_wal(first)
    first.stop()
    spare.promote()
    with Writer(h) as writer:
        writer.goes_on()
    archive_all()

    plant = files(spare.data_dir / "pg_wal") | files(first.data_dir / "pg_wal")
    archived = files(archive)
    assert "00000002.history" in archived
    for name, path in archived.items():
        assert path.read_bytes() == plant[name].read_bytes(), name
    segments = sorted(int(name[16:], 16) for name in archived if len(name) == 24)
    assert segments == list(range(segments[0], segments[-1] + 1)) and len(segments) > 10

    # A mirror that was built later has none of that WAL, and gets it from the receiver.
    wanted = position(spare.lsn())
    h.sender.run("resend", "--copy")

    def rebuilt_without_it():
        mirror.stop()
        mirror.wipe()
        mirror.start()
        mirror.wait_for_state("live", timeout=PATIENCE)
        label = next(mirror.data_dir.glob("*/pgdata/backup_label*")).read_text()
        return position(label.split()[3]) >= wanted

    wait_for(rebuilt_without_it, "the mirror to be built from the new copy", PATIENCE)
    before = {name: path.read_bytes() for name, path in archived.items()}
    for path in sorted(archive.glob("00000002" + "?" * 16 + "*"))[1:]:
        path.unlink()
    archive_all()
    assert before.items() <= {name: path.read_bytes() for name, path in files(archive).items()}.items()

    assert "needs a client certificate" in refusal(command(who=None))
    assert "is not admitted" in refusal(command(who=stranger))
    assert "needs TLS" in refusal(command(sslmode="disable"))
    assert "without --slot" in refusal(command("--create-slot", "--slot=mine"))
    dsn = command()[2]
    for statement in ("BASE_BACKUP", "SELECT pg_promote()"):
        assert "only streams WAL" in refusal([Path(pg_bin, "psql"), dsn, "-c", statement])
    with pytest.raises(psycopg.OperationalError, match="pg_hba.conf"):
        mirror.connect(replication="true")
    assert mirror.value("SELECT count(*) FROM pg_replication_slots") == 0

    with subprocess.Popen(
        command("-v"), stderr=subprocess.PIPE, text=True, **site.popen_arguments()
    ) as running:
        try:
            assert "starting log streaming" in running.stderr.readline()
            clients.write_text("")
            assert "is not admitted" in running.communicate(timeout=PATIENCE)[1]
        finally:
            running.kill()
    assert_mirrored(h)
