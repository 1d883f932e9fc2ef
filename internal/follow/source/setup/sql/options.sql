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
UNION ALL SELECT int8in(textout(fanlight.read_record(written) ->> 'number')), false, written FROM unnest(fanlight.kept('record')) written;

-- The lines of the comment on the schema. Up to release 0.2.0 it held the mappings of settings to claims, and
-- an option had a copy. A dump's line ends may have been changed.
CREATE OR REPLACE VIEW fanlight.commented_claims AS
SELECT is_copy, place, line, lower(pair[1]) AS setting, pair[2] AS claim
FROM pg_namespace n LEFT JOIN pg_description d ON objoid = n.oid AND classoid = n.tableoid,
  LATERAL (VALUES (false, description), (true, (fanlight.kept('settings'))[1])) kept (is_copy, list),
  regexp_split_to_table(list, '[\r\n]') WITH ORDINALITY l (line, place), regexp_match(line, '^\s*([^\s=/]+\.[^\s=/]+)=\s*(.*\S)') pair
WHERE nspname = 'fanlight' AND line ~ '\S';

-- The record that holds. It is marked as lost if a restore has left only its name, and then leaves out every table.
CREATE OR REPLACE FUNCTION fanlight.present_record() RETURNS jsonb LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN coalesce((
    WITH records AS MATERIALIZED (SELECT * FROM fanlight.records WHERE number IS NOT NULL)
    SELECT coalesce( -- The copy is the quicker to read.
      (SELECT fanlight.read_record(written) FROM records WHERE number = newest AND NOT lasting),
      (SELECT fanlight.read_record(written) FROM records WHERE number = newest AND lasting LIMIT 1),
      jsonb_build_object('number', newest, 'lost', true, 'lists', '{"left_out": ["*.*"]}'::jsonb))
    FROM (SELECT max(number) FROM records) m (newest) WHERE newest IS NOT NULL),
    -- What an earlier release has left. The copy of its mappings counts unless the comment is a list and nothing else.
    jsonb_build_object('number', 0, 'lists', jsonb_build_object('left_out', fanlight.kept('left_out'), 'uncapped', fanlight.kept('uncapped'),
      'settings', ARRAY(SELECT DISTINCT ON (setting) concat(setting, '=', claim) FROM fanlight.commented_claims
        WHERE setting IS NOT NULL AND NOT (is_copy AND (SELECT coalesce(every(setting IS NOT NULL), false) FROM fanlight.commented_claims WHERE NOT is_copy))
        ORDER BY setting, is_copy, place DESC))));
END $$;

CREATE OR REPLACE FUNCTION fanlight.option(option_name text) RETURNS text[] LANGUAGE sql STABLE
  RETURN CASE WHEN option_name IN ('left_out', 'settings', 'fixed_settings', 'uncapped')
    THEN ARRAY(SELECT jsonb_array_elements_text(fanlight.present_record() -> 'lists' -> option_name))
    ELSE fanlight.kept(option_name) END;

-- An earlier release's dump or setup puts back that release's functions, which know nothing of the records. It leaves
-- this one alone, so nodes call it before they trust the others.
CREATE OR REPLACE FUNCTION fanlight.check_release() RETURNS void LANGUAGE plpgsql STABLE AS $$
BEGIN
  IF EXISTS (SELECT FROM pg_class WHERE relnamespace = to_regnamespace('fanlight') AND relname = 'setting_claims') THEN
    RAISE object_not_in_prerequisite_state USING MESSAGE = 'a dump or a setup of an earlier release has replaced parts of the schema fanlight';
  END IF;
END $$;
