-- What the operator and the nodes have chosen. Each list is kept as the text of a function, and not in
-- a table, so it outlasts a script that truncates every table, and any login can read it.

CREATE OR REPLACE FUNCTION fanlight.option(option_name text) RETURNS text[] LANGUAGE sql STABLE
  RETURN ARRAY(
    SELECT jsonb_array_elements_text(jsonb_in(textout(split_part(prosrc, '$list$', 2)))) FROM pg_proc p JOIN pg_namespace n ON n.oid = pronamespace
    WHERE nspname = 'fanlight' AND proname = ('option_' || option_name)::name);

-- The role that ran the setup, as which the tables are published. It is NULL before the setup.
CREATE OR REPLACE FUNCTION fanlight.publisher() RETURNS oid LANGUAGE sql STABLE
  RETURN (SELECT nspowner FROM pg_namespace WHERE nspname = 'fanlight');
