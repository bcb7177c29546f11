-- The role that pgbouncer.ini reads as. Run this on the plant, as a superuser, in the database that people read.
CREATE ROLE corporate LOGIN PASSWORD 'CHANGE_ME' IN ROLE pgdiode_readers;

-- PostgreSQL lets a role read and end its own sessions' queries, and here everybody is one role. So in this database,
-- on the plant too, only the sender and the members of pg_read_all_stats or pg_signal_backend keep those rights.
BEGIN;
REVOKE EXECUTE ON FUNCTION pg_stat_get_activity, pg_stat_get_backend_activity, pg_cancel_backend, pg_terminate_backend
    FROM PUBLIC;
GRANT EXECUTE ON FUNCTION pg_stat_get_activity, pg_stat_get_backend_activity TO pgdiode, pg_read_all_stats;
GRANT EXECUTE ON FUNCTION pg_cancel_backend, pg_terminate_backend TO pgdiode, pg_signal_backend;
COMMIT;
