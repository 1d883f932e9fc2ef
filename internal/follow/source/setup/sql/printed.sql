-- The text of stored definitions. PostgreSQL locks the tables that one names while it prints it.

-- What stands in for a text that cannot be had now. The node that reads the log looks for these words.
CREATE OR REPLACE FUNCTION fanlight.unprinted() RETURNS text LANGUAGE sql IMMUTABLE
  RETURN '(locked, Fanlight will read it later)';

DROP FUNCTION IF EXISTS fanlight.printed(text, oid, pg_node_tree) CASCADE;

-- A view, a function's body, the default of the argument at a place, or an expression. It never waits behind
-- a migration, and keeps no lock that one could wait for: the failure lets go of them all. An object that
-- has just been dropped gives NULL or an internal error.
CREATE OR REPLACE FUNCTION fanlight.printed(kind text, id oid, tree pg_node_tree, place int DEFAULT 0) RETURNS text
LANGUAGE plpgsql STABLE SET lock_timeout = '2ms' AS $$
DECLARE
  printed text;
BEGIN
  printed := CASE kind WHEN 'view' THEN pg_get_viewdef(id) WHEN 'function' THEN pg_get_function_sqlbody(id)
    WHEN 'default' THEN coalesce(pg_get_function_arg_default(id, place), '') ELSE pg_get_expr(tree, id) END;
  RAISE SQLSTATE 'FLNDO';
EXCEPTION WHEN SQLSTATE 'FLNDO' OR lock_not_available OR internal_error OR undefined_table THEN
  RETURN coalesce(printed, fanlight.unprinted());
END $$;
