-- For describing a database whether or not it is prepared. All is created in the temporary schema, and
-- takes no privilege beyond that.

SET LOCAL jit = off;
SET LOCAL DateStyle = 'ISO, MDY';
SET LOCAL IntervalStyle = postgres;
SET LOCAL standard_conforming_strings = on;

-- Nodes publish whatever their roles can reach, so no query is refused for that.
CREATE FUNCTION fanlight.reached() RETURNS SETOF oid LANGUAGE sql AS 'SELECT oid FROM pg_catalog.pg_class';
