-- Nothing in a database outlasts a restore that makes it anew, or that takes the server back in time. So nodes remember the
-- options too, and the one that reads the log brings them back before it publishes anything.

-- Where and when a setup found nothing of Fanlight's. Whatever nodes remember from before that is void.
SELECT fanlight.set_option('origin', ARRAY[fanlight.here(), concat(fanlight.clock_number())])
WHERE to_regclass('fanlight.control') IS NULL AND NOT EXISTS (SELECT FROM fanlight.publications);

-- What nodes remember. A later one has a higher number.
CREATE OR REPLACE FUNCTION fanlight.options_to_remember() RETURNS jsonb LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN (
    SELECT present - 'tables' || jsonb_build_object('origin', origin, 'number', greatest((present -> 'number')::int8, int8in(textout(origin[2]))))
    FROM fanlight.present_record() present, fanlight.kept('origin'::text) origin WHERE fanlight.is_here(present ->> 'home'));
END $$;

-- The server has a copy as the comment on the nodes' role, which outlasts the database. A comment of the operator's stays.
CREATE OR REPLACE FUNCTION fanlight.comment_on_engine() RETURNS text LANGUAGE sql STABLE
  RETURN (SELECT shobj_description(oid, 'pg_authid') FROM pg_roles WHERE (rolname = (fanlight.kept('engine'::text))[1]) IS TRUE);

CREATE OR REPLACE FUNCTION fanlight.copy_options_to_engine() RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  engine name := (fanlight.kept('engine'::text))[1];
  written text := fanlight.comment_on_engine();
  due jsonb := fanlight.options_to_remember();
BEGIN
  -- A copy of another database names that one's role, until the setup has run in it.
  IF (engine = ('fanlight_' || current_database())::name OR (fanlight.kept('home'::text))[1] = split_part(fanlight.here(), '/', 2) AND engine IS NOT NULL)
    AND (written IS NULL AND due -> 'lists' <> '{}' OR fanlight.read_record(written) <> due) THEN
    PERFORM fanlight.run(format('COMMENT ON ROLE %I IS %L', engine, due));
  END IF;
EXCEPTION WHEN insufficient_privilege THEN NULL;
END $$;

-- Brings back what the database has lost of the latest of those that it lacks, and reports whether there was any.
-- A table stays out unless a setup has since changed that list in this very database.
-- Settings come back only to a database that stems from the same first setup.
CREATE OR REPLACE FUNCTION fanlight.recall_options(told jsonb, only_look boolean) RETURNS boolean
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET lock_timeout = '20ms' SET jit = off AS $$
DECLARE
  origin text[] := fanlight.kept('origin'::text);
  remembered jsonb := (SELECT kept FROM unnest(ARRAY[told, fanlight.read_record(fanlight.comment_on_engine())]) kept
    WHERE NOT (fanlight.is_here(kept ->> 'home') AND kept -> 'number' IN (SELECT to_jsonb(number) FROM fanlight.records)) ORDER BY kept -> 'number' DESC NULLS LAST LIMIT 1);
  present jsonb;
  due jsonb;
BEGIN
  IF remembered IS NULL OR remembered -> 'lists' = '{}' AND remembered -> 'changed' = '{}'
    OR fanlight.is_here(origin[1]) AND remembered -> 'origin' <> to_jsonb(origin) THEN
    RETURN false;
  END IF;
  present := CASE WHEN only_look THEN fanlight.present_record() ELSE fanlight.locked_record() END;
  due := present;
  IF (fanlight.is_here(present ->> 'home') AND present #> '{changed,left_out}' >= greatest(present -> 'since', remembered -> 'number')) IS NOT TRUE THEN
    due := fanlight.leaving_out_both(due, remembered);
  ELSE -- The patterns that are still listed keep their aliases.
    due := fanlight.leaving_out_both(due, jsonb_build_object('aliases', ARRAY(
      SELECT a FROM jsonb_array_elements(remembered -> 'aliases') a WHERE present #> '{lists,left_out}' ? (a ->> 'pattern'))));
  END IF;
  -- These two go together, since no setting may be in both.
  IF remembered -> 'origin' = to_jsonb(origin) AND greatest(remembered #> '{changed,settings}', remembered #> '{changed,fixed_settings}')
    > greatest(present #> '{changed,settings}', present #> '{changed,fixed_settings}', '0') THEN
    SELECT due || jsonb_object_agg(part, coalesce(due -> part, '{}') - '{settings,fixed_settings}'::text[]
      || (remembered -> part) - '{left_out,uncapped}'::text[]) INTO due FROM unnest('{lists,changed}'::text[]) part;
  END IF;
  IF due <> present AND NOT only_look THEN
    PERFORM fanlight.store_record(due, '{}'::jsonb);
  END IF;
  RETURN due <> present;
END $$;
