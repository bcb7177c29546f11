-- A view or a foreign table that must change while a reader uses it is set aside, and a new one takes its name.
-- The reader goes on with the former one, so nobody waits. See journal/changes-beside-a-hubs-readers.md.

-- Locks a view and its table, or fails after 100 ms. It never joins the lock's queue, where new queries would wait for it.
CREATE PROCEDURE pgdiode.lock_between_queries(shown regclass) LANGUAGE plpgsql AS $$
BEGIN
  FOR tries_left IN REVERSE 20..0 LOOP
    BEGIN
      EXECUTE format('LOCK %s NOWAIT', shown);
      RETURN;
    EXCEPTION WHEN lock_not_available THEN
      IF tries_left = 0 THEN
        RAISE;
      END IF;
      PERFORM pg_sleep(0.005);
    END;
  END LOOP;
END
$$;

-- ALTER would wait for the readers, and an update of the catalogs does not. No reader may use the schema that it goes to.
CREATE PROCEDURE pgdiode.set_aside(relation regclass) LANGUAGE plpgsql AS $$
DECLARE
  aside oid := 'pgdiode_supervisor'::regnamespace;
BEGIN
  UPDATE pg_type SET (typname, typnamespace) = ('former_' || oid, aside)
  WHERE oid IN (SELECT unnest(ARRAY[t.oid, typarray]) FROM pg_class c JOIN pg_type t ON t.oid = reltype WHERE c.oid = relation);
  UPDATE pg_class SET (relname, relnamespace) = ('former_' || oid, aside) WHERE oid = relation;
  UPDATE pg_depend SET refobjid = aside
  WHERE (classid, objid, refclassid) = ('pg_class'::regclass, relation, 'pg_namespace'::regclass);
END
$$;

CREATE VIEW pgdiode.set_aside AS
  SELECT oid, relkind FROM pg_class WHERE relnamespace = to_regnamespace('pgdiode_supervisor') AND relname = 'former_' || oid;

-- Drops those that nobody uses any more, with readers' temporary views of them. Returns whether any is left.
CREATE FUNCTION pgdiode.drop_set_aside() RETURNS boolean LANGUAGE plpgsql SET lock_timeout = '1ms' AS $$
DECLARE
  r record;
BEGIN
  FOR r IN SELECT * FROM pgdiode.set_aside ORDER BY oid DESC LOOP
    BEGIN
      CONTINUE WHEN EXISTS (SELECT FROM pg_locks WHERE relation = r.oid AND pid <> pg_backend_pid());
      EXECUTE format('DROP %s IF EXISTS pgdiode_supervisor.former_%s CASCADE',
                     CASE r.relkind WHEN 'v' THEN 'VIEW' ELSE 'FOREIGN TABLE' END, r.oid);
    EXCEPTION WHEN lock_not_available OR deadlock_detected THEN
      NULL;
    END;
  END LOOP;
  RETURN EXISTS (TABLE pgdiode.set_aside);
END
$$;

REVOKE ALL ON FUNCTION pgdiode.drop_set_aside FROM PUBLIC;
