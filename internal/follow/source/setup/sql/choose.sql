-- Writing the options. options.sql says where they are kept, and why.

CREATE OR REPLACE FUNCTION fanlight.set_option(option_name text, list text[]) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  IF NOT array_eq(fanlight.kept(option_name), list) OR to_regprocedure(format('fanlight.%I()', 'option_' || option_name)) IS NULL THEN
    PERFORM fanlight.run(format('CREATE OR REPLACE FUNCTION fanlight.%I() RETURNS pg_catalog.jsonb LANGUAGE sql AS %L', 'option_' || option_name,
      'SELECT $list$' || replace(concat(to_jsonb(list)), '$', '\u0024') || '$list$::pg_catalog.jsonb'));
  END IF;
END $$;

CREATE OR REPLACE FUNCTION fanlight.serve_roles(roles text[]) RETURNS void
LANGUAGE sql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET lock_timeout = '20ms' AS $$
  SELECT fanlight.check_caller();
  SELECT fanlight.set_option('roles', ARRAY(SELECT DISTINCT unnest(roles) ORDER BY 1))
$$;

CREATE OR REPLACE FUNCTION fanlight.number_at(moment timestamptz) RETURNS numeric LANGUAGE sql STABLE
  RETURN to_number(to_char(moment AT TIME ZONE 'UTC', 'YYYYMMDDHH24MISSMS'), '99999999999999999');

-- The record that would follow one, with some lists replaced. Beside the lists it has:
--   tables   the tables and the columns that are left out now, and the latest partitions that were dropped, which may be restored without their parents
--   aliases  their names that neither a pattern nor a parent explains, which a dump may bring back
--   home     the database that it was made in, and `since`, the number of the first record that was, or its time if that is 0
--   changed  for each list, the number of the record in which a setup last gave it. Giving the same again counts
--            only after a restore or a restart of the server, which may have taken back a later one
--
-- It gets a new number unless a publication has its lists and aliases already. A new table that a pattern
-- names is no reason for that, since there may be one each day.
CREATE OR REPLACE FUNCTION fanlight.next_record(present jsonb, changes jsonb) RETURNS jsonb LANGUAGE plpgsql STABLE AS $$
DECLARE
  lists jsonb := (SELECT coalesce(jsonb_object_agg(key, value), '{}') FROM jsonb_each((present -> 'lists') || changes) WHERE value <> '[]');
  patterns text[] := ARRAY(SELECT jsonb_array_elements_text(lists -> 'left_out'));
  next_number numeric := (present -> 'number')::numeric;
  tables jsonb;
  aliases jsonb;
  published jsonb;
  changed jsonb;
  at_home boolean := fanlight.is_here(present ->> 'home');
  renewed text[] := ARRAY(SELECT key FROM jsonb_each(changes - 'uncapped') WHERE (at_home AND value = coalesce(present -> 'lists' -> key, '[]')
    AND present -> 'changed' -> key >= greatest(present -> 'since', to_jsonb(fanlight.number_at(pg_postmaster_start_time())))) IS NOT TRUE);
BEGIN
  WITH held AS MATERIALIZED (
    SELECT pattern, id::int8, nspname AS schema, relname AS name, field, number, (SELECT concat(system_identifier) FROM pg_control_system()) AS system,
      (SELECT true FROM pg_inherits WHERE inhrelid = c.oid LIMIT 1) AS inherits, fanlight.neighbours(id, number) AS beside
    FROM (SELECT * FROM fanlight.left_out_parts(patterns, false) UNION ALL SELECT * FROM fanlight.left_out_parts(patterns, true)) parts
    JOIN pg_class c ON c.oid = id JOIN pg_namespace n ON n.oid = relnamespace),
  dropped AS ( -- Their OIDs may come to be others', and only give their order.
    SELECT pattern, 0 AS id, schema, name, field, true AS inherits, max(coalesce(was, id)) AS was
    FROM jsonb_to_recordset(jsonb_in(textout((fanlight.kept('tables'::text))[1]))) d (pattern text, id int8, schema name, name name, field name, inherits boolean, was int8)
    WHERE inherits AND pattern = ANY (patterns) AND (schema, name) NOT IN (SELECT schema, name FROM held)
    GROUP BY pattern, schema, name, field ORDER BY was DESC, pattern, field LIMIT 2000),
  unexplained AS MATERIALIZED (
    SELECT pattern, id, field FROM held
    EXCEPT SELECT given, fanlight.tables_like(ARRAY[given])::int8, NULL FROM unnest(patterns) given
    EXCEPT SELECT h.pattern, h.id, field FROM fanlight.columns_like(patterns) c JOIN held h ON (h.pattern, h.id::oid, h.number) = (c.pattern, c.id, c.number)
    EXCEPT SELECT pattern, inhrelid::int8, field FROM held JOIN pg_inherits ON inhparent = id::oid),
  names AS (
    SELECT pattern, schema, name, field FROM fanlight.remembered() WHERE id IS NULL
    UNION SELECT * FROM jsonb_to_recordset(present -> 'aliases') a (pattern text, schema name, name name, field name)
    UNION SELECT pattern, schema, name, u.field FROM held JOIN unexplained u USING (pattern, id))
  SELECT (SELECT coalesce(jsonb_agg(to_jsonb(held) ORDER BY pattern, id, number), '[]') FROM held)
      || (SELECT coalesce(jsonb_agg(to_jsonb(dropped) ORDER BY was, pattern, field), '[]') FROM dropped),
    (SELECT jsonb_strip_nulls(jsonb_agg(to_jsonb(names) ORDER BY pattern, schema, name, field)) FROM names WHERE pattern = ANY (patterns))
  INTO tables, aliases;
  SELECT fanlight.read_record(written) INTO published FROM fanlight.records WHERE lasting AND number = next_number;
  IF cardinality(renewed) > 0 OR (lists <> '{}' OR next_number > 0) AND (NOT fanlight.is_here(published ->> 'home')
    OR (published -> 'lists', published -> 'aliases') IS DISTINCT FROM (lists, aliases)) THEN
    next_number := greatest(next_number + 1, fanlight.number_at(statement_timestamp()));
  END IF;
  SELECT jsonb_object_agg(list, CASE WHEN list = ANY (renewed) THEN to_jsonb(next_number)
    ELSE coalesce(present -> 'changed' -> list, CASE WHEN lists ? list THEN present -> 'number' END) END)
  INTO changed FROM unnest('{left_out,settings,fixed_settings,accepted}'::text[]) list;
  RETURN jsonb_strip_nulls(jsonb_build_object('number', next_number, 'lists', lists, 'tables', tables, 'aliases', aliases,
    'home', fanlight.here(), 'since', CASE WHEN at_home THEN present -> 'since' ELSE to_jsonb(CASE WHEN next_number > 0 THEN next_number ELSE fanlight.number_at(statement_timestamp()) END) END,
    'changed', changed));
END $$;

-- What the schema keeps beside a record: the tables that are left out, and which others were there.
CREATE OR REPLACE FUNCTION fanlight.noted_tables(chosen jsonb) RETURNS text[] LANGUAGE sql STABLE
  RETURN array_prepend(concat(chosen -> 'tables'), ARRAY(SELECT concat(fanlight.census()) WHERE chosen -> 'lists' ? 'left_out'));

-- Stores the record that follows one. The copy has its tables apart, since they may be thousands.
CREATE OR REPLACE FUNCTION fanlight.store_record(present jsonb, changes jsonb) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  chosen jsonb;
  noted text[];
  contested text;
BEGIN
  IF present ? 'lost' AND NOT changes ? 'left_out' THEN
    RAISE object_not_in_prerequisite_state USING MESSAGE = 'a restore without comments has lost the options of the last setup: '
      'give fanlight setup its --setting, --fixed-setting, --accept and --leave-out again, the last as "" if no table is to be left out';
  END IF;
  SELECT due, fanlight.noted_tables(due) INTO chosen, noted FROM fanlight.next_record(present, changes) due; -- Both need one snapshot.
  SELECT min(name) INTO contested FROM jsonb_array_elements_text(chosen #> '{lists,fixed_settings}') name
  WHERE name IN (SELECT split_part(jsonb_array_elements_text(chosen #> '{lists,settings}'), '=', 1));
  IF contested IS NOT NULL THEN
    RAISE invalid_parameter_value USING MESSAGE = format(
      'the setting %s would be both mapped and fixed: give --setting or --fixed-setting again without it, or as "none"', contested);
  END IF;
  IF chosen -> 'number' > fanlight.present_record() -> 'number' THEN
    PERFORM fanlight.run(format('CREATE PUBLICATION %1$I WITH (publish = %3$L); COMMENT ON PUBLICATION %1$I IS %2$L',
      concat('fanlight_options_', chosen -> 'number'), chosen, ''));
  END IF;
  PERFORM fanlight.set_option('record', ARRAY[concat(chosen - 'tables')]), fanlight.set_option('tables', noted);
  PERFORM fanlight.copy_options_to_engine(), fanlight.copy_options_to_login();
END $$;

-- The present record, for one who will store the next. The lock keeps a node from storing old lists over a setup's. Only VACUUM waits for it.
CREATE OR REPLACE FUNCTION fanlight.locked_record() RETURNS jsonb LANGUAGE plpgsql AS $$
BEGIN
  PERFORM fanlight.check_caller();
  LOCK TABLE fanlight.control IN SHARE UPDATE EXCLUSIVE MODE;
  RETURN fanlight.present_record();
END $$;

-- Replaces some lists.
CREATE OR REPLACE FUNCTION fanlight.choose(changes jsonb) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  PERFORM fanlight.store_record(fanlight.locked_record(), changes);
END $$;

-- The node that reads the log calls this. It notes what is left out now, and renews what a restore has
-- left out or put back: the publication, or the schema's copy. It also gives a new login its copy.
CREATE OR REPLACE FUNCTION fanlight.keep_options() RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET lock_timeout = '20ms' SET jit = off AS $$
DECLARE
  due jsonb := fanlight.next_record(fanlight.present_record(), '{}'::jsonb);
BEGIN
  PERFORM fanlight.check_caller();
  IF NOT (array_eq(fanlight.kept('record'::text), ARRAY[concat(due - 'tables')]) AND array_eq(fanlight.kept('tables'::text), fanlight.noted_tables(due)))
    OR due -> 'lists' <> '{}' AND cardinality(fanlight.kept('engine'::text)) = 0 AND fanlight.publisher() NOT IN (SELECT login FROM fanlight.options_on_logins()) THEN
    PERFORM fanlight.choose('{}'::jsonb);
  END IF;
END $$;
