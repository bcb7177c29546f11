"""The plant's PostgreSQL server."""

import base64
import hashlib
import hmac
import secrets
import signal
from pathlib import Path
from typing import Any

from psycopg import sql

from lab.daemon import Daemon, end
from lab.options import Options
from lab.site import Command, Site
from lab.sql import Database, local_dsn
from lab.templates import Templates, copy_tree
from lab.waiting import wait_for

SUPERUSER = "postgres"
SENDER = "pgdiode"
READER = "reader"

_ROLES = """
CREATE ROLE pgdiode LOGIN REPLICATION PASSWORD {pgdiode};
GRANT pg_read_all_settings, pg_stat_scan_tables TO pgdiode;
GRANT EXECUTE ON FUNCTION pg_show_all_file_settings() TO pgdiode;
GRANT SELECT (oid, xmin) ON pg_authid TO pgdiode;
CREATE ROLE pgdiode_readers NOLOGIN;
CREATE ROLE reader LOGIN PASSWORD {reader} IN ROLE pgdiode_readers;
"""

# Not pg_read_all_data, which would show readers the password hashes.
_GRANTS = """
ALTER DEFAULT PRIVILEGES GRANT USAGE ON SCHEMAS TO pgdiode_readers;
ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO pgdiode_readers;
ALTER DEFAULT PRIVILEGES GRANT SELECT ON SEQUENCES TO pgdiode_readers;
"""

_USE_32_XIDS = "DO $$ BEGIN FOR n IN 1..32 LOOP PERFORM txid_current(); COMMIT; END LOOP; END $$"
_OLDER = "SELECT FROM pg_stat_activity WHERE greatest(age(backend_xmin), age(backend_xid)) >= age(%s::xid)"


def _cheap_verifier(password: str) -> str:
    """With one iteration in place of 4,096, which take 4 ms of each login. Java's driver refuses it."""
    salt = secrets.token_bytes(16)
    salted = hashlib.pbkdf2_hmac("sha256", password.encode(), salt, 1)
    client, server = (hmac.digest(salted, label, "sha256") for label in (b"Client Key", b"Server Key"))
    parts = (base64.b64encode(part).decode() for part in (salt, hashlib.sha256(client).digest(), server))
    return "SCRAM-SHA-256$1:{}${}:{}".format(*parts)


class Postgres(Daemon, Database):
    """A stock server that the lab runs itself."""

    stop_signal = signal.SIGINT  # A fast shutdown.

    def __init__(self, site: Site, name: str, first_port: int, port: int, options: Options) -> None:
        super().__init__(site, name, first_port)
        self.port = port
        self.bin_dir = Path(options.pg_bin)
        self._options = options

    def command(self) -> Command:
        return [self.bin_dir / "postgres", "-D", self.home / "data", "-p", str(self.port)]

    def wait_until_ready(self, timeout: float = 300) -> None:
        def ready() -> bool:
            self.require_running()
            return self.answers()

        wait_for(ready, f"{self.name} to answer", timeout)

    def kill(self) -> None:
        """kill -9 for every process of the server, as in a crash of its machine."""
        self.pause(children=False)
        end(self.processes())
        # The dead server's pid may linger as a zombie, which PostgreSQL takes for alive.
        (self.data_dir / "postmaster.pid").unlink(missing_ok=True)

    def restart(self, crash: bool = False) -> None:
        """Returns once it answers again."""
        if crash:
            self.kill()
        else:
            self.stop()
        self.start()
        self.wait_until_ready()

    def configure(self, settings: dict[str, Any]) -> None:
        """Adds to postgresql.conf, for the next start or reload."""
        with (self.data_dir / "postgresql.conf").open("a") as file:
            for name, value in settings.items():
                text = str(value).replace("\\", "\\\\").replace("'", "''").replace("\n", "\\n")
                print(f"{name} = '{text}'", file=file)

    def initdb(self, password: str) -> None:
        """Makes the data directory, whose superuser has that password."""
        (self.directory / "password").write_text(password)
        self.site.hand_over(self.home)
        self.site.run(
            [
                self.bin_dir / "initdb",
                f"--pgdata={self.home / 'data'}",
                f"--username={SUPERUSER}",
                f"--pwfile={self.home / 'password'}",
                *"--auth=scram-sha-256 --encoding=UTF8 --locale=C --no-sync".split(),
                *self._checksum_flags(),
                *self._options.initdb_args,
            ]
        )

    def _checksum_flags(self) -> list[str]:
        if self._options.checksums:
            return ["--data-checksums"]
        off = "--no-data-checksums"  # From 18 on. Before that, it is the default and has no flag.
        return [off] if off in self.site.run([self.bin_dir / "initdb", "--help"]).stdout else []

    def clone(self, source: "Primary") -> None:
        """Makes the data directory, as a streaming standby with a slot of its own."""
        slot = self.name.replace("-", "_")
        source.sql(
            "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE slot_name = %s", slot
        )
        self.directory.mkdir(exist_ok=True)
        self.site.hand_over(self.home)
        copy: Command = [self.bin_dir / "pg_basebackup", "-d", source.sender_dsn, "-D", self.home / "data"]
        flags = f"--create-slot --slot={slot} --write-recovery-conf --checkpoint=fast --no-sync".split()
        self.site.run([*copy, *flags], timeout=3600)


class Primary(Postgres):
    def __init__(self, site: Site, name: str, port: int, options: Options, passwords: dict[str, str]) -> None:
        super().__init__(site, name, port, port, options)
        self.dsn = local_dsn(port, SUPERUSER, passwords[SUPERUSER])
        self.sender_dsn = local_dsn(port, SENDER, passwords[SENDER])
        self._passwords = passwords
        self._addresses = [Daemon.host]

    def place(self, host: str, sender_host: str) -> None:
        """Puts it on `host`. It takes connections from other machines only if its sender is on one."""
        self.host = host
        if host not in (sender_host, Daemon.host):
            self._addresses.append(host)
            self.sender_dsn = local_dsn(self.port, SENDER, self._passwords[SENDER], host)

    def bring_up(self) -> None:
        """Starts it unless it runs. If the lab was made on another machine, it is created first."""
        if not self.data_dir.exists():
            self.create()
        elif not self.running:
            self.start()

    def create(self, templates: Templates | None = None) -> None:
        """Makes an empty server with its roles, and leaves it running.

        With `templates`, which are for tests, the logins of the superuser and the sender are cheap.
        """
        self.directory.mkdir(exist_ok=True)
        self.site.hand_over(self.home)
        data = self.home / "data"

        def make_template(template: Path) -> None:
            self.initdb(_cheap_verifier(self._passwords[SUPERUSER]))
            copy_tree(data, template)

        if templates:
            key = (self._options.pg_bin, self._options.checksums, self._options.initdb_args)
            copy_tree(templates.get(key, make_template), data)
        else:
            self.initdb(self._passwords[SUPERUSER])
        self.configure(
            {
                "listen_addresses": ",".join(self._addresses),
                "unix_socket_directories": "",  # A socket's path has room for only 107 bytes.
                "dynamic_shared_memory_type": "mmap",  # A killed server leaves nothing in /dev/shm.
                "log_checkpoints": "on",
                "max_connections": 200,
                "shared_buffers": f"{self._options.shared_buffers_mb}MB",
                # Each start zeroes them, and a small server has no use for all 64 MB.
                "wal_buffers": f"{min(64, max(4, self._options.shared_buffers_mb // 8))}MB",
                "max_wal_size": "6GB",  # A checkpoint about every minute at 50 MB/s.
                "max_slot_wal_keep_size": "8GB",
                **self._options.primary_settings,
            }
        )
        if self._addresses[1:]:
            with (data / "pg_hba.conf").open("a") as rules:
                rules.writelines(f"host {to} {SENDER} all scram-sha-256\n" for to in ("all", "replication"))
        self.start()
        self.wait_until_ready()
        passwords = {role: sql.Literal(password) for role, password in self._passwords.items()}
        if templates:
            passwords[SENDER] = sql.Literal(_cheap_verifier(self._passwords[SENDER]))
        self.sql(sql.SQL(_ROLES).format(**passwords))
        for database in ("postgres", "template1"):
            with self.connect(dbname=database) as connection:
                connection.execute(_GRANTS)

    def lsn(self) -> str:
        """The end of the flushed WAL."""
        return str(self.value("SELECT pg_current_wal_flush_lsn()::text"))

    def wait_for_snapshots(self) -> None:
        """Afterwards the sender cannot keep a vacuum or a read from removing or marking the rows so far.

        Its snapshots would keep dead rows. Its heartbeats are asynchronous commits, and PostgreSQL sets no
        hint bit while one of those is unflushed among the same 32 transactions in pg_xact.
        """
        with self.connect() as session:
            session.execute(_USE_32_XIDS)
            (xid,) = session.execute("SELECT pg_current_xact_id()::xid::text").fetchall()[0]
            wait_for(lambda: not session.execute(_OLDER, [xid]).fetchall(), "older snapshots to end")
            session.execute("SET synchronous_commit = local; SELECT pg_logical_emit_message(true, 'lab', '')")

    def vacuum(self, arguments: str, **login: Any) -> None:
        """`VACUUM arguments`, after `wait_for_snapshots`. `login` is as for `connect`."""
        self.wait_for_snapshots()
        with self.connect(**login) as session:
            session.execute(f"VACUUM {arguments}")
