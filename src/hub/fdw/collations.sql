-- Chooses the hub's collation for the plants' text, and finds what it would do otherwise than theirs.

-- How text is ordered, and which of its characters are letters of which case.
CREATE TYPE pgdiode.text_rules AS (ordering text COLLATE "C", letters text COLLATE "C");

-- The rules of a collation in an encoding, given its description from collations_sql().
-- C orders bytes, which only in three encodings is the order of Unicode. Other locales order characters.
CREATE FUNCTION pgdiode.rules_of(description text, encoding text) RETURNS pgdiode.text_rules
LANGUAGE plpgsql IMMUTABLE STRICT AS $$
DECLARE
  ordering text := split_part(description, ' with the letters of ', 1);
  letters text := split_part(description, ' with the letters of ', -1);
BEGIN
  IF (CASE ordering WHEN 'C' THEN encoding NOT IN ('UTF8', 'LATIN1', 'SQL_ASCII') ELSE encoding = 'SQL_ASCII' END) THEN
    ordering := ordering || ' in ' || encoding;
  END IF;
  IF letters <> 'C' AND encoding = 'SQL_ASCII' THEN
    letters := letters || ' in ' || encoding;
  END IF;
  RETURN (ordering, letters);
END
$$;

DO $$ BEGIN
  EXECUTE format($view$
    CREATE VIEW pgdiode.present_collations AS
      SELECT oid AS collation_oid, description, (pgdiode.rules_of(description, getdatabaseencoding())).* FROM (%s) c
      WHERE collencoding IN (-1, pg_char_to_encoding(getdatabaseencoding()))
        AND (options ->> 'provider' <> 'icu' OR getdatabaseencoding() <> 'SQL_ASCII')$view$, pgdiode.collations_sql());
END $$;
CREATE TABLE pgdiode.collations AS TABLE pgdiode.present_collations;
CREATE INDEX ON pgdiode.collations (ordering);

-- Gives the hub the collations that the plants have made for themselves.
CREATE PROCEDURE pgdiode.create_collations() LANGUAGE plpgsql AS $$
DECLARE
  wanted jsonb;
  made text;
BEGIN
  FOR wanted IN
    SELECT DISTINCT options FROM pgdiode.surveyed, jsonb_each(database -> 'collations') c (description, options)
    WHERE description NOT IN (SELECT description FROM pgdiode.collations) AND description NOT LIKE '% nondeterministic'
    ORDER BY 1
  LOOP
    made := 'pgdiode.collation_' || left(encode(sha256(convert_to(wanted::text, 'UTF8')), 'hex'), 32);
    CONTINUE WHEN to_regcollation(made) IS NOT NULL;
    BEGIN
      EXECUTE format('CREATE COLLATION %s (%s)', made,
                     (SELECT string_agg(format('%I = %L', key, value), ', ') FROM jsonb_each_text(wanted)
                      WHERE key IN ('provider', 'locale', 'rules')
                         OR key IN ('lc_collate', 'lc_ctype') AND NOT wanted ? 'locale'));
      INSERT INTO pgdiode.collations
        SELECT * FROM pgdiode.present_collations WHERE collation_oid = to_regcollation(made);
    EXCEPTION WHEN OTHERS THEN
      NULL;  -- The hub lacks the locale, the provider or an option. choose_collation() then finds no match.
    END;
  END LOOP;
END
$$;

-- A fault says why the collation must not be used for that purpose, and is empty if it may.
CREATE TYPE pgdiode.chosen_collation AS (collation_oid oid, order_fault text, letters_fault text);

-- Where the plants differ, an operator who has set postgres.locale has chosen for them.
CREATE FUNCTION pgdiode.text_fault(on_plants text[], on_hub text) RETURNS text LANGUAGE sql STABLE RETURN (
  SELECT CASE WHEN every(rule = on_hub) OR count(*) > 1 AND current_setting('pgdiode.locale_chosen')::bool THEN ''
              WHEN count(*) = 1 AND NOT EXISTS (
                SELECT FROM pgdiode.collations, unnest(ARRAY[ordering, letters]) own
                WHERE own IN (on_plants[1], regexp_replace(on_plants[1], ' in [A-Z0-9_]+$', '')))
              THEN format('the plants have %s, and the hub lacks that locale or that version of it', min(rule))
              ELSE format('the plants have %s, and the hub has %s', string_agg(rule, ' or ' ORDER BY rule), on_hub) END
  FROM (SELECT DISTINCT unnest(on_plants) COLLATE "C") r (rule));

-- For text that has these rules on the plants. Without a match in order, it has the hub's default collation.
CREATE FUNCTION pgdiode.choose_collation(plants pgdiode.text_rules[], only_default boolean DEFAULT false)
RETURNS pgdiode.chosen_collation LANGUAGE plpgsql STABLE STRICT AS $$
DECLARE
  default_oid CONSTANT oid := 100;
  orderings text[] := ARRAY(SELECT ordering FROM unnest(plants));
  alphabets text[] := ARRAY(SELECT letters FROM unnest(plants));
  chosen pgdiode.collations;
BEGIN
  SELECT * INTO chosen FROM pgdiode.collations WHERE ordering = orderings[1] AND ordering = ALL (orderings)
  ORDER BY letters = ALL (alphabets) DESC, collation_oid <> default_oid, collation_oid LIMIT 1;
  IF only_default OR NOT FOUND THEN
    SELECT * INTO chosen FROM pgdiode.collations WHERE collation_oid = default_oid;
  ELSIF chosen.letters = ALL (alphabets) THEN
    RETURN (chosen.collation_oid, ''::text, ''::text);
  END IF;
  RETURN (chosen.collation_oid, pgdiode.text_fault(orderings, chosen.ordering),
          pgdiode.text_fault(alphabets, chosen.letters));
END
$$;

-- For pgdiode.drift. Null if there is no fault.
CREATE FUNCTION pgdiode.describe_faults(order_fault text, letters_fault text) RETURNS text LANGUAGE sql STABLE
  RETURN nullif(concat_ws('; ', 'not ordered, since ' || nullif(order_fault, ''),
                          'read without case, since ' || nullif(letters_fault, '')), '');
