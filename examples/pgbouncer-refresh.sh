#!/bin/sh
# Usage: pgbouncer-refresh.sh DATABASE, with PGHOST and PGPORT naming PgBouncer's Unix socket.
# PgBouncer remembers what a pool's first server reported, such as TimeZone, and SETs it on every later one.
# This logs in as a client would and, if it is given anything but the mirror's own values, has the pool forget them.
database=${1:?name a database of pgbouncer.ini}
# pgbouncer.pam admits whoever can open the socket, but libpq must have a password to send.
export PGUSER=pgbouncer PGPASSWORD=unused

outdated() {
    [ "$(timeout --foreground 5 psql -XAtq --dbname "$database" <<'SQL'
SELECT current_setting('server_version') <> :'SERVER_VERSION_NAME' OR EXISTS (
    SELECT FROM pg_settings WHERE source = 'session'
    AND name IN ('TimeZone', 'DateStyle', 'standard_conforming_strings', 'client_encoding'))
SQL
)" = t ]
}

while sleep 1; do
    if outdated; then
        # Open sessions go on.
        echo 'RECONNECT :"name"' | timeout --foreground 5 psql -X --dbname pgbouncer --set name="$database"
    fi
done
