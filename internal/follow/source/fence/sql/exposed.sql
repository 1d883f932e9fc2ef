-- The names through which another configuration of the server could give a query other rows. Through the
-- rest it can only make the query fail. A request's own settings, and the database's, prevail over it.
WITH overridden AS (
  SELECT lower(option_name) AS name FROM fanlight.settings, pg_options_to_table(setconfig) WHERE setrole = 0 AND lower(option_name) <> 'datestyle'
), objects (class, name, schema) AS (
  SELECT 'relation', relname, relnamespace FROM pg_class
  UNION ALL SELECT 'type', typname, typnamespace FROM pg_type
  UNION ALL SELECT 'call', typname, typnamespace FROM pg_type WHERE typrelid = 0
  UNION ALL SELECT 'call', proname, pronamespace FROM pg_proc
  UNION ALL SELECT 'operator', oprname, oprnamespace FROM pg_operator
  UNION ALL SELECT 'collation', collname, collnamespace FROM pg_collation
  UNION ALL SELECT 'search', cfgname, cfgnamespace FROM pg_ts_config
  UNION ALL SELECT 'dictionary', dictname, dictnamespace FROM pg_ts_dict
)
(SELECT unnest(fanlight.bearing_settings())
  UNION SELECT name FROM fanlight.named_settings WHERE name !~ '^request\.jwt\.claim(s?$|\.)'
  EXCEPT SELECT name FROM overridden
  EXCEPT SELECT unnest('{search_path, row_security, role, restrict_nonsystem_relation_kind, plpgsql.extra_errors, plpgsql.check_asserts}'::text[])
  EXCEPT SELECT 'plpgsql.variable_conflict' WHERE current_setting('plpgsql.variable_conflict') = 'error')

-- Another search path can find another object of the same name.
UNION SELECT name FROM objects WHERE schema IN (SELECT oid FROM fanlight.named_schemas) AND 'search_path' NOT IN (SELECT name FROM overridden)
GROUP BY class, name HAVING count(DISTINCT schema) > 1

-- A handler turns a failure into an answer.
UNION SELECT proname FROM pg_proc WHERE oid >= 16384 AND pronamespace IN (SELECT oid FROM fanlight.named_schemas)
  AND regexp_replace(prosrc, '\mraise\s+exception\M', '', 'gi') ~* '\mexception\M'
