"""Queries from within an exception handler, whose errors may end the session."""

from psycopg.pq import DiagnosticField, ExecStatus

HANDLER = """CREATE FUNCTION handled(query text) RETURNS text LANGUAGE plpgsql AS $$
DECLARE value text;
BEGIN EXECUTE query INTO value; RETURN value;
EXCEPTION WHEN OTHERS THEN RETURN 'caught ' || SQLSTATE; END$$"""


def handled(query: str) -> str:
    """The query from within an exception handler. The plant must have made HANDLER."""
    return f"SELECT handled($query${query}$query$)"


def outcome_in(session, query):
    """The last statement's value as text, or the error's severity and SQLSTATE.

    psycopg itself may report only the end of the connection that follows a FATAL.
    """
    session.pgconn.send_query(query.encode())
    results = list(iter(session.pgconn.get_result, None))
    for result in results:
        if result.status == ExecStatus.FATAL_ERROR:
            fields = DiagnosticField.SEVERITY_NONLOCALIZED, DiagnosticField.SQLSTATE
            return b" ".join(result.error_field(field) or b"lost" for field in fields).decode()
    return results[-1].get_value(0, 0).decode()
