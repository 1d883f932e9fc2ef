-- The settings that a login gets, as far as they bear on answers.

-- These and custom settings do. The planner has the same list.
CREATE OR REPLACE FUNCTION fanlight.bearing_settings() RETURNS text[] LANGUAGE sql IMMUTABLE
  RETURN '{search_path, timezone, timezone_abbreviations, datestyle, intervalstyle, extra_float_digits, bytea_output,
    array_nulls, quote_all_identifiers, row_security, transform_null_equals, standard_conforming_strings, lc_monetary, lc_numeric, lc_time, role,
    default_text_search_config, restrict_nonsystem_relation_kind, plpgsql.variable_conflict, plpgsql.extra_errors, plpgsql.check_asserts}'::text[];

-- A role's settings are in the encoding of whichever database they were set from.
CREATE OR REPLACE FUNCTION fanlight.is_utf8(text) RETURNS boolean LANGUAGE sql STABLE
  RETURN encode(textsend($1), 'hex')
    ~ '^([0-7].|(c[2-9a-f]|d.|e0[ab].|e[1-9a-cef][89ab].|ed[89].|(f0[9ab].|f[1-3][89ab].|f48.)[89ab].)[89ab].)*$';

-- What ALTER DATABASE and ALTER ROLE have set for sessions here. A role's other settings disturb nobody.
CREATE OR REPLACE VIEW fanlight.settings AS
SELECT setdatabase, setrole, xmin AS version, setconfig FROM pg_db_role_setting
WHERE setdatabase IN (0, (SELECT oid FROM pg_database WHERE datname = current_database()))
  AND (setrole = 0 OR EXISTS (SELECT FROM pg_options_to_table(setconfig)
    WHERE lower(option_name COLLATE "C") = ANY (fanlight.bearing_settings()) OR strpos(option_name, '.') > 0));

-- The claims that the operator has mapped settings to. Whoever writes another mapping into the schema's comment, as earlier
-- releases allowed, gets a refusal, and not the answers of the old one.
CREATE OR REPLACE VIEW fanlight.mapped_settings AS
SELECT pair[1] AS setting, pair[2] AS claim FROM unnest(fanlight.option('settings'::text)) mapping, regexp_match(mapping, '^([^=]+)=(.+)$') pair
WHERE NOT EXISTS (SELECT FROM fanlight.commented_claims WHERE NOT is_copy AND setting = pair[1] AND claim <> pair[2]);

-- The values that this session started with, and where each came from. Only a reset shows that
-- for a setting that has been set since. The failure undoes the resets.
CREATE OR REPLACE FUNCTION fanlight.login_settings(names text[]) RETURNS TABLE (name text, value text, source text)
LANGUAGE plpgsql STABLE AS $$
DECLARE
  sources jsonb;
BEGIN
  BEGIN
    PERFORM set_config(s.name, NULL, true) FROM pg_settings s WHERE s.source = 'session' AND lower(s.name) = ANY (names);
    -- This runs under the application's search path.
    SELECT pg_catalog.jsonb_object_agg(s.name, s.source) INTO sources FROM pg_catalog.pg_settings s;
    RAISE SQLSTATE 'FLNDO';
  EXCEPTION WHEN SQLSTATE 'FLNDO' THEN
  END;
  RETURN QUERY SELECT lower(s.name), s.reset_val, sources ->> s.name FROM pg_settings s WHERE lower(s.name) = ANY (names);
END $$;

-- The same for a custom setting, which cannot be listed. It is NULL if there is none to be read.
CREATE OR REPLACE FUNCTION fanlight.login_custom_setting(name text) RETURNS text LANGUAGE plpgsql STABLE AS $$
DECLARE
  value text;
BEGIN
  IF current_setting(name, true) IS NOT NULL THEN
    value := set_config(name, NULL, true);
  END IF;
  RAISE SQLSTATE 'FLNDO';
EXCEPTION WHEN SQLSTATE 'FLNDO' OR insufficient_privilege OR cant_change_runtime_param THEN
  RETURN value;
END $$;

-- Stored expressions are searched as trees, since printing them waits for locks.
CREATE OR REPLACE VIEW fanlight.stored_trees (tree) AS
SELECT concat(polqual) FROM pg_policy
UNION ALL SELECT concat(ev_action) FROM pg_rewrite WHERE oid >= 16384
UNION ALL SELECT concat(prosqlbody, proargdefaults) FROM pg_proc WHERE oid >= 16384;

-- A tree's constant texts that have a dot. There a text is a list of bytes, after four of length.
CREATE OR REPLACE FUNCTION fanlight.dotted_texts(tree text) RETURNS SETOF text LANGUAGE sql STABLE
BEGIN ATOMIC
  SELECT (SELECT string_agg(chr(to_number(byte, '999')::int), '' ORDER BY n) FROM unnest(string_to_array(found[1], ' ')) WITH ORDINALITY b (byte, n))
  FROM regexp_matches(tree, ':consttype (?:25|1043) [^][{}]*\[ \S+ \S+ \S+ \S+ ([1-9][0-9]+(?: [1-9][0-9]+)*) \]', 'g') found
  WHERE strpos(found[1], ' 46 ') > 0;
END;

-- The custom settings that policies, views and functions name where they read one, and those of pg_trgm.
-- The setup's own functions do not count: a node's session has their settings or not, by what it has run before.
CREATE OR REPLACE VIEW fanlight.named_settings AS
WITH helpers AS ( -- These may take the name as an argument.
  SELECT oid, proname FROM pg_proc WHERE oid >= 16384 AND pronargs > 0 AND (prosrc ~* 'current_setting"?\s*\(\s*[^\s'']'
    OR concat(prosqlbody) ~ format(':funcid (%s|%s) ', 'current_setting(text)'::regprocedure::oid, 'current_setting(text, boolean)'::regprocedure::oid))
), texts (text) AS (
  SELECT fanlight.dotted_texts(tree) FROM fanlight.stored_trees
  WHERE tree ~ format(':funcid (%s) ', concat_ws('|', 'current_setting(text)'::regprocedure::oid, 'current_setting(text, boolean)'::regprocedure::oid,
    (SELECT string_agg(concat(oid), '|') FROM helpers)))
  UNION ALL SELECT found[1] FROM pg_proc, regexp_matches(prosrc, '''([\w$]+\.[\w$.]+)''', 'g') found
  WHERE oid >= 16384 AND pronamespace IS DISTINCT FROM (SELECT to_regnamespace('fanlight'))
    AND prosrc ~* (SELECT concat_ws('|', 'current_setting', string_agg(regexp_replace(proname, '\W', '.', 'g'), '|')) FROM helpers)
  UNION ALL SELECT format('pg_trgm.%ssimilarity_threshold', kind) FROM unnest(ARRAY['', 'word_', 'strict_word_']) kind)
SELECT DISTINCT lower(text) AS name FROM texts WHERE text ~ '^[\w$]+(\.[\w$]+)+$';

-- The settings that stand for claims and whose names are known: those that are mapped, and those under a pattern that
-- stand anywhere in the schema. A name can reach current_setting through any number of functions.
CREATE OR REPLACE VIEW fanlight.claimed_settings AS
WITH prefixes AS MATERIALIZED (
  SELECT ARRAY(SELECT rtrim(setting, '*') FROM fanlight.mapped_settings WHERE claim = '*' UNION SELECT 'request.jwt.claim.') AS list
), texts (text) AS (
  SELECT fanlight.dotted_texts(tree) FROM fanlight.stored_trees WHERE strpos(tree, ' 46 ') > 0
  UNION ALL SELECT prosrc FROM pg_proc, prefixes WHERE oid >= 16384 AND EXISTS (SELECT FROM unnest(list) prefix WHERE strpos(lower(prosrc), prefix) > 0))
SELECT found[1] AS name FROM prefixes, texts,
  unnest(ARRAY['\w+(?:\.\w+)+', '[\w$]+(?:\.[\w$]+)+']) word, -- A dollar sign is part of a name, or of its quotes.
  regexp_matches(lower(text COLLATE "C"), word, 'g') found
WHERE found[1] ^@ ANY (list)
UNION SELECT setting FROM fanlight.mapped_settings;

-- The types of columns whose text holds that of other types, with those of which it depends on settings.
CREATE OR REPLACE VIEW fanlight.styled_types AS
WITH RECURSIVE parts (whole, part) AS (
  SELECT DISTINCT atttypid, atttypid FROM pg_attribute WHERE attrelid >= 16384 AND attnum > 0
  UNION SELECT whole, inner_type FROM parts JOIN pg_type t ON t.oid = part, LATERAL (
    SELECT t.typbasetype UNION ALL SELECT t.typelem
    UNION ALL SELECT atttypid FROM pg_attribute WHERE attrelid = t.typrelid AND attnum > 0
    UNION ALL SELECT rngsubtype FROM pg_range WHERE t.oid IN (rngtypid, rngmultitypid)
    UNION ALL SELECT 'float8'::regtype WHERE t.typcategory = 'G' OR t.typname = 'cube') i (inner_type))
SELECT described ->> 'name' AS name, holds FROM (
  SELECT whole, array_agg(typname ORDER BY typname) AS holds FROM parts JOIN pg_type t ON t.oid = part
  WHERE part < 16384 AND typname IN ('date', 'timestamp', 'timestamptz', 'interval', 'float4', 'float8', 'bytea', 'money') GROUP BY whole) s,
  fanlight.type_of(whole, -1) described
WHERE described ->> 'base' = 'opaque';

-- The document's keys for settings. A custom setting often holds a secret, so its value is given only
-- if the schema itself reads it. The server's own value is withheld if this session's login hides it.
CREATE OR REPLACE FUNCTION fanlight.described_settings() RETURNS jsonb LANGUAGE plpgsql STABLE AS $$
DECLARE
  bearing text[] := fanlight.bearing_settings();
  named text[] := ARRAY(SELECT name FROM fanlight.named_settings);
  claimed text[] := ARRAY(SELECT name FROM fanlight.claimed_settings);
  fixed text[] := fanlight.option('fixed_settings'::text);
  empty jsonb := '{"value": ""}';
  glibc text := coalesce((SELECT coalesce(pg_database_collation_actual_version(oid), 'none') FROM pg_database
      WHERE datname = current_database() AND datlocprovider = 'c' AND datcollate !~* '^(C|POSIX)(\.|$)'),
    (SELECT coalesce(pg_collation_actual_version(oid), 'none') FROM pg_collation
      WHERE collprovider = 'c' AND collcollate !~* '^(C|POSIX)(\.|$)' ORDER BY oid LIMIT 1));
  icu text := (SELECT pg_collation_actual_version(oid) FROM pg_collation
    WHERE collname = 'und-x-icu' AND collprovider = 'i' AND collnamespace = 'pg_catalog'::regnamespace);
BEGIN
  -- Only some builds of glibc 2.31 have Unicode 13. The other letter shows that the locale has cases beyond ASCII.
  IF glibc = '2.31' AND lower(chr(42951)) = chr(42951) AND lower(chr(201)) <> chr(201) THEN
    glibc := '2.31.12';
  END IF;
  -- Nodes take a library that tells no release, or a later one than they know, for the last that they do. So it must act like that.
  IF (glibc IS NULL OR glibc > '2.43') AND NOT fanlight.libc_is_as_known() THEN
    glibc := 'none';
  END IF;
  IF int4in(textout(split_part(icu, '.', 1))) * 1000 + int4in(textout(split_part(icu || '.0', '.', 2))) > 153136 AND NOT fanlight.icu_is_as_known() THEN
    icu := '1.0';
  END IF;
  -- ICU 73 orders quotes unlike 72, under the same version.
  IF icu = '153.120' THEN
    icu := icu || CASE WHEN concat('O', chr(8217), 'B') COLLATE pg_catalog."und-x-icu" < 'O''C' THEN '.73' ELSE '' END;
  END IF;
  RETURN (
    WITH login AS (
      SELECT name, value, source IN ('default', 'environment variable', 'configuration file', 'command line') AS is_servers,
        source IN ('global', 'database') AS is_everyones
      FROM fanlight.login_settings(bearing)
    ), altered AS (
      SELECT DISTINCT ON (setrole, name) setrole, name, CASE WHEN name = ANY (array_cat(bearing, named)) AND fanlight.is_utf8(option_value) OR option_value = ''
        THEN jsonb_build_object('value', option_value) ELSE '{"withheld": true}' END AS description
      FROM fanlight.settings, pg_options_to_table(setconfig), lower(CASE WHEN fanlight.is_utf8(option_name) THEN option_name END) name
      WHERE name = ANY (bearing) OR strpos(name, '.') > 0
      ORDER BY setrole, name, setdatabase DESC
    ), servers (name, description) AS (
      SELECT name, CASE WHEN is_servers THEN jsonb_build_object('value', value) ELSE '{"withheld": true}' END FROM login
      UNION ALL SELECT name, CASE WHEN (name = ANY (named) OR value = '') AND NOT hidden THEN jsonb_build_object('value', value) ELSE '{"withheld": true}' END
      FROM (SELECT unnest(named) UNION SELECT unnest(claimed)) custom (name), fanlight.login_custom_setting(name) value,
        LATERAL (SELECT name IN (SELECT a.name FROM altered a JOIN pg_roles r ON r.oid = setrole WHERE rolname = session_user) AS hidden) own
      WHERE (value IS NOT NULL OR hidden) AND name <> ALL (bearing)
      -- DateStyle has two halves, and a value may give only one.
      UNION ALL SELECT 'datestyle_at_login', jsonb_build_object('value', value) FROM login WHERE name = 'datestyle' AND (is_servers OR is_everyones)
    ), everyones (settings) AS (
      SELECT (SELECT jsonb_object_agg(name, description) FROM servers)
        || coalesce((SELECT jsonb_object_agg(name, description) FROM altered WHERE setrole = 0), '{}')
    ), logins (name, description) AS (
      -- The application may log in as any role, and keeps that one's defaults after SET ROLE. So they count for everyone.
      SELECT DISTINCT name, '{"withheld": true}'::jsonb FROM altered JOIN pg_roles r ON r.oid = setrole, everyones
      WHERE rolcanlogin AND description <> empty AND coalesce(settings -> name, empty) = empty AND name <> ALL (array_cat(bearing, fixed))
    ), newer (keys) AS (
      -- A node of 0.3.0 drops the keys that it does not know, and hands on any setting. So these are also listed as one.
      SELECT jsonb_build_object(
        'accepted', (SELECT jsonb_object_agg(name, true) FROM unnest(fanlight.option('accepted'::text)) name),
        'facts', jsonb_build_object('version', version(), 'current_database', current_database()),
        'minor', int4mod(int4in(textout(current_setting('server_version_num'))), 10000))
    )
    SELECT (TABLE newer) || jsonb_build_object(
      'settings', (TABLE everyones) || coalesce((SELECT jsonb_object_agg(name, description) FROM logins), '{}')
        || jsonb_build_object('newer_keys', jsonb_build_object('value', concat((TABLE newer)))),
      'role_settings', (SELECT jsonb_object_agg(rolname, own) FROM pg_roles r
        JOIN (SELECT setrole, jsonb_object_agg(name, description) AS own FROM altered GROUP BY setrole) a ON r.oid = setrole),
      'setting_claims', (SELECT jsonb_object_agg(setting, claim) FROM fanlight.mapped_settings),
      'asked_settings', (SELECT jsonb_object_agg(name, true) FROM unnest(claimed) name),
      'fixed_settings', (SELECT jsonb_object_agg(name, true) FROM unnest(fixed) name),
      'glibc', glibc,
      'icu', icu,
      'styled_types', (SELECT jsonb_object_agg(name, holds) FROM fanlight.styled_types)));
END $$;
