-- Gives each person the settings of the plants' roles that they read as, where those are not the whole hub's.
-- This may be a guess, since each scan compares a session's settings with the mirror's.

-- What ALTER ROLE and ALTER DATABASE have set. The role is empty if it is for all.
CREATE VIEW pgdiode.role_settings AS
  SELECT DISTINCT ON (1, 2, 3) historian, said[1] AS plant_role, said[2] AS name, said[3] AS value
  FROM pgdiode.surveyed, jsonb_array_elements_text(database -> 'role_settings') one, CAST(one AS text[]) said
  ORDER BY 1, 2, 3, said[4]::bool DESC;

-- People with the same mappings share these rows. Mappings are in the order of Precedes() in historians.cc.
CREATE VIEW pgdiode.peoples_roles AS
  SELECT DISTINCT ON (mapped, historian) mapped, people, historian, substr(umoptions[1], length('user=') + 1) AS plant_role
  FROM (SELECT mapped, array_agg(person) AS people
        FROM (SELECT r.oid AS person, array_agg(umuser ORDER BY umuser) AS mapped
              FROM pg_roles r JOIN (SELECT DISTINCT umuser FROM pg_user_mapping) m ON pg_has_role(r.oid, umuser, 'MEMBER')
              WHERE rolcanlogin AND NOT rolsuper GROUP BY 1) p
        GROUP BY 1) alike
       JOIN pg_user_mappings ON umuser = ANY (mapped) JOIN pgdiode.surveyed ON srvname IN (historian, 'all historians')
  ORDER BY mapped, historian, umuser <> people[1], usename;

CREATE VIEW pgdiode.wanted_peoples_settings AS
  WITH given AS MATERIALIZED (TABLE pgdiode.role_settings), found AS (
    SELECT mapped, people, r.plant_role, n.name,
           -- What the role that the hub itself reads as has set hides the value of the plant's configuration files.
           coalesce(own.value, CASE WHEN hiding.value IS NULL THEN database -> 'settings' ->> n.name END, general.value,
                    boot_val) AS value
    FROM (SELECT name, boot_val FROM pg_settings
          WHERE name IN (SELECT name FROM given WHERE plant_role <> '')
            AND name <> ALL (string_to_array(current_setting('pgdiode.chosen_settings'), ',')) OFFSET 0) n
         CROSS JOIN pgdiode.peoples_roles r JOIN pgdiode.surveyed USING (historian)
         LEFT JOIN given own ON (own.historian, own.plant_role, own.name) = (r.historian, r.plant_role, n.name)
         LEFT JOIN given hiding ON (hiding.historian, hiding.plant_role, hiding.name) = (r.historian, database ->> 'role', n.name)
         LEFT JOIN given general ON (general.historian, general.plant_role, general.name) = (r.historian, '', n.name)
    WHERE r.plant_role IS NOT NULL
  ), agreed AS MATERIALIZED (
    SELECT min(people) AS people, name, min(on_hub) AS value
    FROM found, concat(CASE WHEN name <> 'search_path' THEN value ELSE pgdiode.with_public(btrim(pgdiode.search_path_for(
           value, plant_role, ARRAY(TABLE pgdiode.plant_schemas)))) END) on_hub
    GROUP BY mapped, name HAVING count(DISTINCT lower(pgdiode.plain_spelling(name, on_hub))) = 1
  )
  SELECT unnest(people) AS person, name, value FROM agreed a
  WHERE EXISTS (SELECT FROM pgdiode.plant_settings s WHERE s.name = a.name AND s.value <> a.value AND fault = '')
    AND pgdiode.accepts_setting(name, value);

CREATE TABLE pgdiode.peoples_settings (person oid, name text COLLATE "C", value text COLLATE "C", PRIMARY KEY (person, name));

-- Call it after derive_settings().
CREATE PROCEDURE pgdiode.give_people_settings() LANGUAGE plpgsql SET jit = off AS $$
DECLARE
  r record;
  command text;
  own text;
BEGIN
  FOR r IN SELECT person, name, w.value
           FROM pgdiode.wanted_peoples_settings w FULL JOIN pgdiode.peoples_settings p USING (person, name)
           WHERE w.value IS DISTINCT FROM p.value
  LOOP
    DELETE FROM pgdiode.peoples_settings WHERE (person, name) = (r.person, r.name);
    EXECUTE format('ALTER ROLE %s RESET %I', r.person::regrole, r.name);
    CONTINUE WHEN r.value IS NULL;
    INSERT INTO pgdiode.peoples_settings VALUES (r.person, r.name, r.value);
    -- A literal would be taken for one item of a list.
    command := format('ALTER ROLE %s SET %I FROM CURRENT', r.person::regrole, r.name);
    own := current_setting(r.name);
    PERFORM set_config(r.name, r.value, true);
    EXECUTE command;
    PERFORM pg_catalog.set_config(r.name, own, true);
  END LOOP;
END
$$;
