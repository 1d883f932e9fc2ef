-- Nothing in a database outlasts a restore that makes it anew, or that takes the server back in time. So nodes remember the
-- options too, and the one that reads the log brings them back before it publishes anything.

-- Where and when a setup found nothing of Fanlight's. Whatever nodes remember from before that is void.
SELECT fanlight.set_option('origin', ARRAY[fanlight.here(), concat(fanlight.number_at(statement_timestamp()))])
WHERE to_regclass('fanlight.control') IS NULL AND NOT EXISTS (SELECT FROM fanlight.publications)
  AND current_setting('fanlight.replaced_setup', true) IS DISTINCT FROM 'on';

-- The earlier editions that a setup has found here, whose nodes may still run.
SELECT fanlight.set_option('editions', ARRAY(SELECT DISTINCT found FROM unnest(array_append(fanlight.kept('editions'::text), current_setting('fanlight.found_edition', true))) found
  WHERE found NOT IN ('', 'EDITION') ORDER BY found));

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

-- Where nodes have no role, the setup's login has the copy, and a restore may give the schema to another. But any role may write
-- its own settings, so they count only for one that could have run the setup: it has the rights of the schema's or the database's owner, or may replicate.
CREATE OR REPLACE FUNCTION fanlight.options_on_logins() RETURNS TABLE (login oid, options jsonb) LANGUAGE plpgsql STABLE AS $$
DECLARE
  noted text;
BEGIN
  FOR login, noted IN
-- include read-login-copy
    AND setrole IN (
      SELECT r.oid FROM pg_roles r, pg_database WHERE datname = current_database() AND (rolreplication
        OR pg_has_role(r.oid, fanlight.publisher(), 'MEMBER') OR pg_has_role(r.oid, datdba, 'MEMBER')))
  LOOP
    BEGIN
      options := fanlight.read_record(jsonb_in(textout(noted)) ->> concat(current_database()));
    EXCEPTION WHEN data_exception THEN
      options := NULL;
    END;
    IF options IS NOT NULL THEN
      RETURN NEXT;
    END IF;
  END LOOP;
END $$;

CREATE OR REPLACE FUNCTION fanlight.copy_options_to_login() RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  due jsonb := fanlight.options_to_remember();
BEGIN
  IF due IS NOT NULL AND (cardinality(fanlight.kept('engine'::text)) = 0 AND due -> 'lists' <> '{}' OR EXISTS (SELECT FROM fanlight.options_on_logins())) THEN
-- include write-login-copy
  END IF;
END $$;

-- A record with each list of settings or of accepted libraries that a setup gave later in another. An earlier release noted no times, and among its lists the other's count.
-- No setting may be both mapped and fixed, so one that would be stays in the later list.
CREATE OR REPLACE FUNCTION fanlight.with_later_settings(kept jsonb, other jsonb) RETURNS jsonb LANGUAGE plpgsql IMMUTABLE AS $$
DECLARE
  both_lists CONSTANT text[] := '{fixed_settings,settings}';
  list text;
  rest text[];
BEGIN
  FOREACH list IN ARRAY array_append(both_lists, 'accepted'::text) LOOP
    IF other -> 'changed' -> list > kept -> 'changed' -> list OR coalesce(kept -> 'changed' -> list, '0') = '0' THEN
      rest := array_remove('{left_out,uncapped,settings,fixed_settings,accepted}'::text[], list);
      SELECT kept || jsonb_object_agg(part, coalesce(kept -> part, '{}') - list || coalesce(other -> part, '{}') - rest) INTO kept FROM unnest('{lists,changed}'::text[]) part;
    END IF;
  END LOOP;
  list := both_lists[CASE WHEN kept #> '{changed,fixed_settings}' > kept #> '{changed,settings}' THEN 2 ELSE 1 END];
  RETURN coalesce(jsonb_set(kept, ARRAY['lists', list], (kept -> 'lists' -> list) - ARRAY(
    SELECT item FROM jsonb_array_elements_text(kept -> 'lists' -> list) item, jsonb_array_elements_text(kept -> 'lists' -> (array_remove(both_lists, list))[1]) later
    WHERE split_part(item, '=', 1) = split_part(later, '=', 1))), kept);
END $$;

-- Whether a record has settings that were given in another database, after this one had its own. That is then a copy of this one,
-- such as a staging database, and not what this one was restored from.
CREATE OR REPLACE FUNCTION fanlight.is_of_a_copy(other jsonb, present jsonb) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
DECLARE
  origin text[] := fanlight.kept('origin'::text);
  since jsonb := coalesce(nullif(present -> 'since', '0'), CASE WHEN fanlight.is_here(origin[1]) THEN to_jsonb(int8in(textout(origin[2]))) END);
BEGIN
  RETURN fanlight.is_here(present ->> 'home') AND NOT fanlight.is_here(other ->> 'home')
    AND EXISTS (SELECT FROM jsonb_each(other -> 'changed') WHERE key <> 'left_out' AND value > since);
END $$;

-- Brings back what the database has lost of a node's record, or for NULL of the server's latest copy, and reports whether there was any.
-- A table stays out unless a setup has since changed that list in this very database.
-- Settings do not come back to a database that stems from another first setup, unless that was undone here since. Another login's copy counts only until this database has a record of its own.
CREATE OR REPLACE FUNCTION fanlight.recall_options(told jsonb, only_look boolean) RETURNS boolean
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET lock_timeout = '20ms' SET jit = off AS $$
DECLARE
  origin text[] := fanlight.kept('origin'::text);
  remembered jsonb := coalesce(told, (
    SELECT options FROM (
      SELECT options FROM fanlight.options_on_logins()
      WHERE CASE WHEN login = fanlight.publisher() THEN true ELSE NOT fanlight.is_here(fanlight.present_record() ->> 'home') END
      UNION ALL SELECT fanlight.read_record(fanlight.comment_on_engine())) copies
    ORDER BY options -> 'number' DESC NULLS LAST LIMIT 1));
  made_anew boolean := fanlight.is_here(remembered -> 'origin' ->> 0) AND int8in(textout(remembered -> 'origin' ->> 1)) > int8in(textout(origin[2]));
  present jsonb;
  due jsonb;
BEGIN
  PERFORM fanlight.check_caller();
  IF remembered IS NULL OR remembered -> 'lists' = '{}' AND remembered -> 'changed' = '{}'
    OR fanlight.is_here(origin[1]) AND remembered -> 'origin' <> to_jsonb(origin) AND made_anew IS NOT TRUE
    OR fanlight.is_here(remembered ->> 'home') AND remembered -> 'number' IN (SELECT to_jsonb(number) FROM fanlight.records) THEN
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
  IF made_anew THEN -- That setup gave every list, if only as empty.
    due := fanlight.with_later_settings(due, jsonb_set(remembered, '{changed}'::text[], (
      SELECT jsonb_object_agg(list, int8in(textout(remembered -> 'origin' ->> 1))) FROM unnest('{settings,fixed_settings,accepted}'::text[]) list) || (remembered -> 'changed')));
  ELSIF fanlight.is_of_a_copy(remembered, present) THEN
    -- The lists are given again as they are. Nodes then forget that record, which the next restore would let in.
    IF NOT only_look AND fanlight.with_later_settings(due, remembered) <> due THEN
      PERFORM fanlight.store_record(due || jsonb_build_object('changed', (due -> 'changed') - '{settings,fixed_settings,accepted}'::text[],
          'number', greatest(due -> 'number', remembered -> 'number')),
        (SELECT jsonb_object_agg(list, coalesce(due -> 'lists' -> list, '[]')) FROM unnest('{settings,fixed_settings,accepted}'::text[]) list));
      RETURN due <> present;
    END IF;
  ELSIF (remembered -> 'origin' ->> 1 <> origin[2]) IS NOT TRUE THEN
    due := fanlight.with_later_settings(due, remembered);
  END IF;
  IF due <> present AND NOT only_look THEN
    PERFORM fanlight.store_record(due, '{}'::jsonb);
  END IF;
  RETURN due <> present;
END $$;
