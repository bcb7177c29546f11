"""Plays a case with its readers on the plant and on a mirror, and gathers what each was told."""

import select
from collections.abc import Callable, Iterable, Sequence

import psycopg
from interleavings import FORGET, JOIN, REPEATABLE, RESUME, Case, Reader
from psycopg.conninfo import make_conninfo
from psycopg.pq import ConnStatus, DiagnosticField, ExecStatus

from lab import wait_for
from lab.historian import Historian

PATIENCE = 120
DATABASE = "cases"
CONFLICT = "error 40001"
_FRESH = """DROP SCHEMA IF EXISTS s, api, aside, early, late, next, other, past, site CASCADE;
    CREATE SCHEMA s"""
_CASES_PER_VACUUM = 20
# PostgreSQL does not say whose pin a process waits for, so it may be any reader's.
_BLOCKERS = """SELECT unnest(CASE WHEN wait_event IN ('BufferPin', 'BufferCleanup')
    THEN ARRAY(SELECT pid FROM pg_stat_activity WHERE usename = 'reader') ELSE pg_blocking_pids(pid) END)
    FROM pg_stat_get_activity({})"""

# The rows of each statement, and last of all the error, if there was one.
Answers = list[str]


def _soon(condition: Callable[[], object], what: str) -> None:
    wait_for(condition, what, PATIENCE, interval=0.001)


class Session:
    """A connection whose statement can be left waiting. After an error it runs no more."""

    def __init__(self, dsn: str, search_path: str = "s") -> None:
        options = f"-c search_path={search_path}"
        self._connection = psycopg.connect(dsn, autocommit=True, dbname=DATABASE, options=options)
        self._connection.add_notice_handler(self._note)
        self._libpq = self._connection.pgconn
        self.pid = self._libpq.backend_pid
        self.answers: Answers = []
        self.error: str | None = None
        self._sent = False

    @property
    def closed(self) -> bool:
        return self._libpq.status != ConnStatus.OK

    def close(self) -> None:
        self._connection.close()

    def send(self, sql: str) -> None:
        if self.error is None:
            self._libpq.send_query(sql.encode())
            self._sent = True

    def is_idle(self, timeout: float = 0.002) -> bool:
        """Takes the results that come within `timeout`."""
        try:
            while self._sent:
                if self._libpq.is_busy():
                    if not select.select([self._libpq.socket], [], [], timeout)[0]:
                        return False
                    self._libpq.consume_input()
                elif (result := self._libpq.get_result()) is not None:
                    self._take(result)
                else:
                    self._sent = False
        except psycopg.OperationalError as error:
            self._fail(None, str(error))
            self._sent = False
        return True

    def run(self, *statements: str) -> None:
        """Also waits for the statement that was sent before."""
        for sql in statements:
            assert self.is_idle(PATIENCE)
            self.send(sql)
        assert self.is_idle(PATIENCE)

    def ask(self, sql: str) -> str:
        """For a statement that must succeed. Returns its rows."""
        self.answers = []
        self.run(sql)
        assert self.error is None, f"{self.error} in {sql}"
        return "".join(self.answers)

    def _take(self, result: psycopg.pq.abc.PGresult) -> None:
        if result.status == ExecStatus.TUPLES_OK:
            columns = range(result.nfields)
            rows = [[result.get_value(row, column) for column in columns] for row in range(result.ntuples)]
            self.answers.append(";".join("|".join((v or b"").decode() for v in row) for row in rows))
        elif result.status == ExecStatus.COPY_OUT:
            while (line := self._libpq.get_copy_data(0))[0] > 0:
                self.answers.append(bytes(line[1]).decode())
        elif result.status == ExecStatus.FATAL_ERROR:
            state = result.error_field(DiagnosticField.SQLSTATE)
            self._fail(state and state.decode(), result.error_message.decode())

    def _note(self, notice: psycopg.errors.Diagnostic) -> None:
        """A session that is ended between two statements is told so by a notice."""
        if notice.severity_nonlocalized == "FATAL":
            self._fail(notice.sqlstate, str(notice.message_primary))

    def _fail(self, state: str | None, message: str) -> None:
        if self.error is None:
            self.error = message
            self.answers.append(f"error {state or message}")


class Server:
    """The readers on the plant or on a mirror. Their sessions are used again, since logins cost the most."""

    def __init__(self, dsn: str, director_dsn: str) -> None:
        self._dsn = dsn
        self.director = Session(director_dsn)  # It holds the readers at their pauses, and sees who waits.
        self._poller = self._new_poller()
        self._sessions: list[Session] = []
        self._begun: dict[Session, Reader] = {}  # Those that have yet to finish.
        self._seated: dict[Session, Reader] = {}

    def close(self) -> None:
        for session in (self.director, self._poller, *self._sessions):
            session.close()

    def _new_poller(self) -> Session:
        """On any PostgreSQL, a query can fail if a schema of its search path is being dropped."""
        return Session(self._dsn, search_path="pg_catalog")

    def has_replayed(self, lsn: str) -> bool:
        """Replay may cancel this query too."""
        self._poller.answers = []
        self._poller.run(f"SELECT pg_last_wal_replay_lsn() >= '{lsn}'")
        if self._poller.error is None:
            return self._poller.answers == ["t"]
        assert self._poller.answers[-1] == CONFLICT or self._poller.closed, self._poller.error
        self._poller.close()
        self._poller = self._new_poller()
        return False

    def blockers(self, session: Session, others: Sequence[Session] | None = None) -> list[int]:
        """Returns once its statement has ended, or waits for the locks of these processes.

        If `others` are given, only they and the readers count. The sender's locks go by themselves.
        """
        lasting = None if others is None else {known.pid for known in (*others, *self._begun)}
        pids: list[int] = []

        def settled() -> bool:
            if session.is_idle():
                return True
            rows = self.director.ask(_BLOCKERS.format(session.pid))
            found = [int(pid) for pid in rows.split(";") if pid]
            pids.extend(pid for pid in found if lasting is None or pid in lasting)
            return bool(pids)

        _soon(settled, "a statement to end or to wait")
        return pids

    def seat(self, readers: Sequence[Reader]) -> None:
        self._sessions = [session for session in self._sessions if not session.closed]
        self._sessions += [Session(self._dsn) for _ in readers[len(self._sessions) :]]
        self._seated = dict(zip(self._sessions, readers))

    def begin(self, late: bool) -> None:
        for session, reader in self._seated.items():
            if reader.late != late:
                continue
            self._begun[session] = reader
            session.answers = []
            session.run(*reader.before)
            if reader.during:
                self.director.ask(f"SELECT pg_advisory_lock({session.pid}, generate_series(1, 2))")
                session.send(reader.during)
                self.blockers(session)

    def resume(self) -> None:
        for session in self._begun:
            self.director.ask(f"SELECT pg_advisory_unlock({session.pid}, 1)")
            self.blockers(session)

    def finish(self, pids: Iterable[int] | None = None) -> list[int]:
        """Runs the readers in these processes to their end, or all. Returns their numbers."""
        chosen = [session for session in self._begun if pids is None or session.pid in pids]
        for session in chosen:
            reader = self._begun.pop(session)
            if reader.during:
                self.director.ask(f"SELECT pg_advisory_unlock({session.pid}, generate_series(1, 2))")
            session.run(*reader.after)
            answers, session.answers, session.error = session.answers, [], None
            if not session.closed:
                session.run("ROLLBACK", "DISCARD ALL")
            if session.error:
                session.close()
            session.answers = answers
        return [list(self._seated).index(session) for session in chosen]

    def answers(self) -> list[Answers]:
        self.finish()
        return [session.answers for session in self._seated]


class Player:
    def __init__(self, h: Historian) -> None:
        self._h = h
        self.plant = Server(make_conninfo(h.mirrors[0].dsn, port=h.primary.port), h.primary.dsn)
        self.mirrors = [Server(mirror.dsn, mirror.dsn) for mirror in h.mirrors]
        self._admin, self._keeper, *self._writers = [Session(h.primary.dsn) for _ in range(5)]
        self._played = 0
        # The numbers of the plant's own readers that a change has waited for in the last case.
        self.waited_for: set[int] = set()

    def close(self) -> None:
        for closable in (self.plant, *self.mirrors, self._admin, self._keeper, *self._writers):
            closable.close()

    def play(
        self, case: Case, servers: Sequence[Server], awaited: Sequence[Server] = ()
    ) -> list[list[Answers]]:
        """Returns each reader's answers on each server.

        The readers go on once the mirrors in `awaited` have replayed the changes. A reader on the plant
        that a change must wait for goes on at once.
        """
        self._make_tables(case)
        self.waited_for = set()
        for command in case.earlier:
            self._change(command, servers, awaited)
        self._sync([server for server in {*servers, *awaited} if server is not self.plant])
        for server in servers:
            server.seat(list(case.readers.values()))
            server.begin(late=False)
        for command in case.changes:
            self._change(command, servers, awaited)
        self._sync(awaited)
        answers = [server.answers() for server in servers]
        for session in (self._keeper, *reversed(self._writers)):
            session.run("ROLLBACK")
            assert session.error is None, f"{case.name}: {session.error}"
        return answers

    def _make_tables(self, case: Case) -> None:
        self._admin.ask(f"{_FRESH}; {case.tables}")
        self._played += 1
        if case.forgets:  # So that the changes seldom prune a catalog, which is a conflict in itself.
            self._h.primary.wait_for_snapshots()
        if case.forgets or self._played % _CASES_PER_VACUUM == 0:
            self._admin.ask("VACUUM (TRUNCATE off)")
        if not case.forgets:
            self._keeper.ask(REPEATABLE)

    def _change(
        self, command: str | tuple[int, str], servers: Sequence[Server], awaited: Sequence[Server]
    ) -> None:
        if command == RESUME:
            self._sync(awaited)
            for server in servers:
                server.resume()
        elif command == JOIN:
            self._sync(awaited)
            for server in servers:
                server.begin(late=True)
        elif command == FORGET:
            if self.plant not in servers:
                self._h.primary.wait_for_snapshots()
        else:
            number, sql = command if isinstance(command, tuple) else (0, command)
            self._writers[number].run()
            self._writers[number].send(sql)
            for writer in self._writers:
                while numbers := self.plant.finish(self.plant.blockers(writer, self._writers)):
                    self.waited_for.update(numbers)

    def _sync(self, mirrors: Sequence[Server]) -> None:
        if not mirrors:
            return
        # The commit flushes the WAL of other sessions too.
        self._admin.ask("SELECT pg_logical_emit_message(true, 'test', '')")
        lsn = self._admin.ask("SELECT pg_current_wal_flush_lsn()")
        for mirror in mirrors:
            _soon(lambda: mirror.has_replayed(lsn), "the mirror to replay")
