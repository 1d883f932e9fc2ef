-- A library's version does not always tell how it computes. These functions ask it.

-- Whether a collation classes some characters as the known releases of its provider do, where libc stands for glibc.
CREATE OR REPLACE FUNCTION fanlight.classes_as_known(rules regcollation, provider text) RETURNS boolean LANGUAGE plpgsql STABLE STRICT AS $$
DECLARE
  classes text;
BEGIN
  EXECUTE format($query$SELECT string_agg(CASE WHEN c ~ '[[:alpha:]]' THEN 'a' WHEN c ~ '[[:space:]]' THEN 's' WHEN c ~ '[[:punct:]]' THEN 'p' ELSE '-' END, '' ORDER BY code)
    FROM unnest('{133,160,170,178,215,233,769,1078,1635,2367,8195,8217,8364,12540,20013}'::int[]) code, LATERAL (SELECT chr(code) COLLATE %s AS c) one$query$, rules) INTO classes;
  RETURN classes = CASE provider WHEN 'icu' THEN 'ssa--a-a--sp-aa' ELSE '-pappapaaasppaa' END;
END $$;

-- The same for the order of some texts, in a collation that no language has changed.
CREATE OR REPLACE FUNCTION fanlight.orders_as_known(rules regcollation) RETURNS boolean LANGUAGE plpgsql STABLE STRICT AS $$
DECLARE
  known text[] := ARRAY['_', '1', 'ab', 'Ab', chr(228) || 'b', 'b', chr(231), 'd', 'ss', chr(223), 'st', 'z', chr(945), chr(1103), chr(20013)];
  sorted text[];
BEGIN
  EXECUTE format('SELECT array_agg(one ORDER BY one COLLATE %s) FROM unnest($1) one', rules) INTO sorted USING known;
  RETURN array_eq(sorted, known);
END $$;

-- Whether the C library passes both. It is taken to if it has no locale that could tell.
CREATE OR REPLACE FUNCTION fanlight.libc_is_as_known() RETURNS boolean LANGUAGE sql STABLE AS $$
  WITH locales (rules, ctype, ordering) AS (
    SELECT 'pg_catalog.default'::regcollation, datctype, datcollate FROM pg_database WHERE datname = current_database() AND datlocprovider = 'c'
    UNION ALL SELECT oid::regcollation, collctype, collcollate FROM pg_collation
    WHERE collprovider = 'c' AND collnamespace = 'pg_catalog'::regnamespace AND collname IN ('C.utf8', 'C.UTF-8')
  )
  SELECT coalesce(bool_and(CASE WHEN ctype NOT IN ('C', 'POSIX') THEN fanlight.classes_as_known(rules, 'libc'::text) END), true)
    AND coalesce(bool_and(CASE WHEN ordering ~ '^en_(US|GB)' THEN fanlight.orders_as_known(rules) END), true)
  FROM locales WHERE getdatabaseencoding() = 'UTF8'
$$;

CREATE OR REPLACE FUNCTION fanlight.icu_is_as_known() RETURNS boolean LANGUAGE sql STABLE AS $$
  SELECT fanlight.classes_as_known(rules, 'icu'::text) AND fanlight.orders_as_known(rules) FROM to_regcollation('pg_catalog."und-x-icu"') rules
$$;
