-- The triggers run what is in the schema as a superuser, and undoing the setup drops all of it.
DO $$
BEGIN
  IF EXISTS (SELECT FROM pg_namespace JOIN pg_authid owner ON owner.oid = nspowner
             WHERE nspname = 'fanlight' AND (NOT rolsuper OR to_regclass('fanlight.state') IS NULL)) THEN
    RAISE duplicate_schema USING MESSAGE = 'the schema fanlight was not made by fanlight setup: rename it or drop it';
  END IF;
END $$;
