-- What the operator and the nodes have chosen. Any login can read it. choose.sql writes it.

-- A list that belongs with the schema, so a restore rightly puts back the dump's. It is kept as the text of a function,
-- and not in a table, so it outlasts a script that truncates every table.
CREATE OR REPLACE FUNCTION fanlight.kept(option_name text) RETURNS text[] LANGUAGE sql STABLE
  RETURN ARRAY(
    SELECT jsonb_array_elements_text(jsonb_in(textout(split_part(prosrc, '$list$', 2)))) FROM pg_proc p JOIN pg_namespace n ON n.oid = pronamespace
    WHERE nspname = 'fanlight' AND proname = ('option_' || option_name)::name);

-- The role that ran the setup, as which the tables are published. It is NULL before the setup.
CREATE OR REPLACE FUNCTION fanlight.publisher() RETURNS oid LANGUAGE sql STABLE
  RETURN (SELECT nspowner FROM pg_namespace WHERE nspname = 'fanlight');

-- It is NULL for a text that is no record of options, such as a note.
CREATE OR REPLACE FUNCTION fanlight.read_record(written text) RETURNS jsonb LANGUAGE plpgsql IMMUTABLE AS $$
BEGIN
  RETURN jsonb_path_query_first(jsonb_in(textout(written)), 'strict $ ? (@.number.type() == "number" && @.lists.type() == "object")');
EXCEPTION WHEN data_exception THEN
  RETURN NULL;
END $$;

-- A restore must not take back the operator's options. So each change of them makes an empty publication, with a record
-- of them all as its comment. A restore drops only what its dump has, and the highest number wins. Numbers come from the
-- clock, so that they also rise across an undone setup. The schema has a copy, for a dump without comments or publications.
--
-- Whoever may create a schema may also create a publication, so its owner counts.
CREATE OR REPLACE VIEW fanlight.records AS
SELECT int8in(textout(substr(pubname, 18))) AS number, true AS lasting, d.description AS written
FROM pg_publication p LEFT JOIN pg_description d ON (d.objoid, d.classoid) = (p.oid, p.tableoid)
WHERE pubname ~ '^fanlight_options_[0-9]{1,18}$' AND (pg_has_role(pubowner, fanlight.publisher(), 'MEMBER')
  OR pg_has_role(pubowner, (SELECT datdba FROM pg_database WHERE datname = current_database()), 'MEMBER'))
UNION ALL SELECT int8in(textout(fanlight.read_record(written) ->> 'number')), false, written FROM unnest(fanlight.kept('record'::text)) written;

-- The lines of the comment on the schema. Up to release 0.2.0 it held the mappings of settings to claims, and
-- an option had a copy. A dump's line ends may have been changed.
CREATE OR REPLACE VIEW fanlight.commented_claims AS
SELECT is_copy, place, line, lower(pair[1]) AS setting, pair[2] AS claim
FROM pg_namespace n LEFT JOIN pg_description d ON objoid = n.oid AND classoid = n.tableoid,
  LATERAL (VALUES (false, description), (true, (fanlight.kept('settings'::text))[1])) kept (is_copy, list),
  regexp_split_to_table(list, '[\r\n]') WITH ORDINALITY l (line, place), regexp_match(line, '^\s*([^\s=/]+\.[^\s=/]+)=\s*(.*\S)') pair
WHERE nspname = 'fanlight' AND line ~ '\S';

-- Names this very database. Its standbys have the same name, and no database that is restored from its dump has.
CREATE OR REPLACE FUNCTION fanlight.here() RETURNS text LANGUAGE plpgsql STABLE AS $$
DECLARE
  database oid := (SELECT oid FROM pg_database WHERE datname = current_database());
BEGIN
  IF NOT has_function_privilege('pg_control_system()', 'EXECUTE') THEN
    RETURN concat('/', database);
  END IF;
  RETURN (SELECT concat(system_identifier, '/', database) FROM pg_control_system());
END $$;

-- Whether that is a name of this database. A server may keep its identifier from some logins.
CREATE OR REPLACE FUNCTION fanlight.is_here(home text) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
DECLARE
  here text := fanlight.here();
BEGIN
  RETURN coalesce(home IN (here, substring(here FROM '/.*')) OR here = substring(home FROM '/.*'), false);
END $$;

-- A record that also leaves out all that another does.
CREATE OR REPLACE FUNCTION fanlight.leaving_out_both(kept jsonb, other jsonb) RETURNS jsonb LANGUAGE plpgsql IMMUTABLE AS $$
DECLARE
  path text[];
  more jsonb;
BEGIN
  FOR path IN VALUES ('{lists,left_out}'::text[]), ('{aliases}'), ('{tables}') LOOP
    SELECT jsonb_agg(item ORDER BY item) INTO more FROM (SELECT jsonb_array_elements(other #> path) EXCEPT SELECT jsonb_array_elements(kept #> path)) lacking (item);
    IF more IS NOT NULL THEN
      kept := jsonb_set(kept, path, coalesce(kept #> path, '[]') || more);
    END IF;
  END LOOP;
  RETURN kept;
END $$;

-- The newest record that was made in this database, or else the newest of all. What another database's dump has brought since
-- only adds to what is left out. It is marked as lost if a restore has left only the newest one's name, and then leaves out every table.
CREATE OR REPLACE FUNCTION fanlight.newest_record() RETURNS jsonb LANGUAGE plpgsql STABLE AS $$
DECLARE
  highest int8 := (SELECT max(number) FROM fanlight.records);
  copied jsonb := fanlight.read_record((fanlight.kept('record'::text))[1]);
  newest jsonb;
  own jsonb;
BEGIN
  IF highest IS NULL THEN
    RETURN NULL;
  ELSIF copied -> 'number' = to_jsonb(highest) THEN -- The copy is the quicker to read.
    IF fanlight.is_here(copied ->> 'home') THEN
      RETURN copied;
    END IF;
    newest := copied;
  ELSE
    SELECT fanlight.read_record(written) INTO newest FROM fanlight.records WHERE number = highest;
  END IF;
  IF newest IS NULL THEN
    RETURN jsonb_build_object('number', highest, 'lost', true, 'lists', '{"left_out": ["*.*"]}'::jsonb);
  END IF;
  SELECT parsed INTO own FROM (SELECT fanlight.read_record(written) FROM (SELECT written FROM fanlight.records ORDER BY number DESC OFFSET 0) sorted OFFSET 0) r (parsed)
  WHERE fanlight.is_here(parsed ->> 'home') LIMIT 1;
  IF own IS NULL THEN
    RETURN newest;
  END IF;
  RETURN fanlight.leaving_out_both(fanlight.leaving_out_both(own, newest), CASE WHEN NOT fanlight.is_here(copied ->> 'home') THEN copied END)
    || jsonb_build_object('number', highest);
END $$;

-- The record that holds.
CREATE OR REPLACE FUNCTION fanlight.present_record() RETURNS jsonb LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN coalesce(fanlight.newest_record(),
    -- What an earlier release has left. The copy of its mappings counts unless the comment is a list and nothing else.
    jsonb_build_object('number', 0, 'lists', jsonb_build_object('left_out', fanlight.kept('left_out'::text), 'uncapped', fanlight.kept('uncapped'::text),
      'settings', ARRAY(SELECT DISTINCT ON (setting) concat(setting, '=', claim) FROM fanlight.commented_claims
        WHERE setting IS NOT NULL AND NOT (is_copy AND (SELECT coalesce(every(setting IS NOT NULL), false) FROM fanlight.commented_claims WHERE NOT is_copy))
        ORDER BY setting, is_copy, place DESC))));
END $$;

CREATE OR REPLACE FUNCTION fanlight.option(option_name text) RETURNS text[] LANGUAGE sql STABLE
  RETURN CASE WHEN option_name IN ('left_out', 'settings', 'fixed_settings', 'accepted', 'uncapped')
    THEN ARRAY(SELECT jsonb_array_elements_text(fanlight.present_record() -> 'lists' -> option_name))
    ELSE fanlight.kept(option_name) END;
