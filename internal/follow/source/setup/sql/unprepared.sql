-- What the catalog document needs from the rest of the schema, for describing a database that is
-- not prepared. It is all created in the temporary schema, and takes no privilege beyond that.

SET LOCAL jit = off;
SET LOCAL DateStyle = 'ISO, MDY';
SET LOCAL IntervalStyle = postgres;
SET LOCAL standard_conforming_strings = on;

CREATE TABLE fanlight.state (role_epoch int, snapshot text);
CREATE TABLE fanlight.tables (id oid, missing jsonb, copying bigint);
CREATE VIEW fanlight.roles AS SELECT oid, rolname, rolsuper, rolinherit, rolbypassrls FROM pg_roles;
CREATE FUNCTION fanlight.role_stamp() RETURNS text LANGUAGE sql RETURN '';
