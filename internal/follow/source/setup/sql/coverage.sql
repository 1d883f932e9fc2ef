-- Which tables are to be published, why the others are not, and how far the publications agree.

-- The objects that call a function whose owner lacks the rights of the setup's login. The engine must not run those.
CREATE OR REPLACE VIEW fanlight.distrusted AS
SELECT d.classid, d.objid FROM pg_depend d
LEFT JOIN pg_operator o ON d.refclassid = 'pg_operator'::regclass AND o.oid = d.refobjid
JOIN pg_proc p ON p.oid = CASE d.refclassid WHEN 'pg_proc'::regclass THEN d.refobjid ELSE o.oprcode::oid END
WHERE NOT pg_has_role(p.proowner, fanlight.publisher(), 'USAGE');

-- The application's types in the text of a stored expression, and whether each is only a column's. pg_depend lacks many, such as those of
-- a function's result and of an empty array. Any number counts that is a type's OID, so no kind of node is missed.
-- A location does not: before version 17 it is an offset in the script that made the expression.
CREATE OR REPLACE FUNCTION fanlight.types_in(tree text) RETURNS TABLE (id oid, of_column boolean) LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN QUERY SELECT DISTINCT t.oid, token[1] IS NOT NULL FROM regexp_matches(tree, '(:vartype|:location)? ([0-9]{5,10})', 'g') token
    JOIN pg_type t ON t.oid = CASE WHEN int8in(textout(token[2])) BETWEEN 16384 AND 4294967295 THEN oidin(textout(token[2])) END
    WHERE token[1] IS DISTINCT FROM ':location';
END $$;

-- Whether the engine may query a table. Planning runs the constant parts of its index and statistics expressions.
-- A less trusted owner has other ways there than a function's name: an operator's negator, the checks of a domain, which other types
-- can hold, and a cast, which the body of a function finds for its argument. And its table must be one that can be locked.
CREATE OR REPLACE FUNCTION fanlight.plans_safely(table_id oid) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
DECLARE
  owner oid := (SELECT relowner FROM pg_class WHERE oid = table_id);
  trusted boolean := pg_has_role(owner, fanlight.publisher(), 'USAGE');
BEGIN
  RETURN (trusted OR pg_has_role(fanlight.publisher(), owner, 'USAGE')) IS NOT false AND NOT EXISTS (
    SELECT FROM (
      SELECT tableoid, oid, concat(stxexprs) FROM pg_statistic_ext WHERE stxrelid = table_id
      UNION ALL SELECT 'pg_class'::regclass, indexrelid, concat(indexprs, indpred) FROM pg_index WHERE indrelid = table_id) e (class, id, tree)
    WHERE tree <> '' AND (EXISTS (SELECT FROM fanlight.distrusted WHERE (classid, objid) = (class, id)) OR NOT trusted AND (
      EXISTS (SELECT FROM pg_depend JOIN pg_operator o ON (o.tableoid, o.oid) = (refclassid, refobjid)
        WHERE (classid, objid) = (class, id) AND NOT pg_has_role(oprowner, fanlight.publisher(), 'USAGE'))
      OR EXISTS (SELECT FROM fanlight.types_in(tree) held JOIN pg_type t ON t.oid = held.id LEFT JOIN pg_type element ON element.oid = t.typelem
        WHERE coalesce(element.typtype, t.typtype) NOT IN ('b', 'e') AND NOT (of_column AND t.typtype = 'd') AND NOT EXISTS (
          SELECT FROM pg_range LEFT JOIN pg_proc difference ON difference.oid = rngsubdiff
          WHERE rngtypid = t.oid AND rngsubtype < 16384 AND pg_has_role(proowner, fanlight.publisher(), 'USAGE') IS NOT false))
      OR EXISTS (SELECT FROM regexp_matches(tree, 'funcid ([0-9]+)', 'g') called JOIN pg_proc p ON p.oid = oidin(textout(called[1]))
        JOIN pg_language l ON l.oid = prolang JOIN pg_type t ON t.oid = ANY (proargtypes)
        WHERE lanname NOT IN ('internal', 'c') AND (typtype = 'p' OR NOT pg_has_role(typowner, fanlight.publisher(), 'USAGE'))))));
END $$;

-- No lock keeps a schema's name, so a query may find another table than the one that was judged. A call of this, first in its condition,
-- then fails while it is planned, before that table's expressions are loaded. The sample is a NULL of the found table's type.
CREATE OR REPLACE FUNCTION fanlight.expect_table(sample anyelement, table_id oid) RETURNS boolean LANGUAGE plpgsql IMMUTABLE AS $$
BEGIN
  IF NOT EXISTS (SELECT FROM pg_class WHERE oid = table_id AND reltype = pg_typeof(sample)) THEN
    RAISE undefined_table USING MESSAGE = 'another table has taken the name';
  END IF;
  RETURN true;
END $$;

-- The condition that a row's generated column is not what its expression gives. It compares text, which needs no cast or operator of the application's.
CREATE OR REPLACE FUNCTION fanlight.difference(table_id oid, number int2) RETURNS text LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN (SELECT format('concat(ROW(%I)) <> concat(ROW((%s)::%s))', attname, pg_get_expr(adbin, adrelid), format_type(atttypid, atttypmod))
    FROM pg_attrdef JOIN pg_attribute ON (attrelid, attnum) = (adrelid, adnum) WHERE (adrelid, adnum) = (table_id, number) AND attgenerated = 's');
END $$;

-- From version 18 the log has stored generated columns. Their first copy takes a query. Where that
-- is not safe, nodes compute the columns, as they do before 18.
CREATE OR REPLACE FUNCTION fanlight.logs_generated(table_id oid) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN int4in(textout(current_setting('server_version_num'))) >= 180000 AND fanlight.plans_safely(table_id);
END $$;

-- A publication is whole if it sends every change of its members, under their own names.
CREATE OR REPLACE VIEW fanlight.publications AS
SELECT oid AS id, pubname AS name, xmin AS version, puballtables AS all_tables, pubupdate OR pubdelete AS needs_identity,
  pubinsert AND pubupdate AND pubdelete AND pubtruncate AND NOT pubviaroot AND coalesce(to_jsonb(p) ->> 'pubgencols', 's') = 's' AS whole
FROM pg_publication p WHERE pubname IN ('fanlight', 'fanlight_by_index');

-- The other publication can have a partition's changes sent as its parent's, and its truncation not at all. So a later edit of that one counts too.
CREATE OR REPLACE VIEW fanlight.members AS
SELECT prrelid AS id, p.name AS publication, p.whole, p.needs_identity, prqual IS NOT NULL OR prattrs IS NOT NULL AS filtered,
  concat_ws(' ', p.id, p.version, r.oid, r.xmin, (SELECT other.xmin FROM pg_publication other
    WHERE CASE WHEN pubname IN ('fanlight', 'fanlight_by_index') AND other.oid <> p.id AND age(other.xmin) < age(r.xmin)
      THEN (SELECT relispartition FROM pg_class WHERE oid = prrelid) END)) AS version
FROM pg_publication_rel r JOIN fanlight.publications p ON p.id = prpubid;

-- What publishing a table takes. PostgreSQL refuses updates of a published table that is not identified.
-- DROP INDEX CONCURRENTLY can bring that about, and keeps others from changing the table meanwhile. So a
-- table that is identified by an index has a publication for its home that can be switched off instead.
CREATE OR REPLACE VIEW fanlight.fitness AS
SELECT c.oid AS id, c.relkind AS kind, nspname AS schema, relname AS name, u.identified,
  CASE relreplident WHEN 'i' THEN 'fanlight_by_index' ELSE 'fanlight' END::name AS home,
  pg_has_role(fanlight.publisher(), relowner, 'USAGE') IS NOT false AS owned,
  CASE
    WHEN relkind = 'm' THEN 'it is a materialized view, whose changes are not in the log'
    WHEN relkind = 'f' THEN 'it is a foreign table, whose changes are not in the log'
    WHEN relkind = 'r' AND relpersistence <> 'p' THEN 'it is unlogged, so its changes are not in the log'
    WHEN fanlight.in_extension('pg_class'::regclass, c.oid) THEN 'it belongs to an extension'
    WHEN relkind = 'p' THEN NULL
    WHEN relam NOT IN (SELECT oid FROM pg_am WHERE amhandler = 'heap_tableam_handler'::regproc)
      THEN 'its access method is not heap, so its changes may not be in the log'
    WHEN g.virtual IS NOT NULL AND (relreplident = 'f' OR NOT u.identified) THEN format(
      'it has the virtual generated column %s and no key as its replica identity, so publishing it would make updates fail', g.virtual)
    WHEN g.stored IS NOT NULL AND (relreplident = 'f' OR NOT u.identified) AND int4in(textout(current_setting('server_version_num'))) < 180000 THEN format(
      'it has the generated column %s and no key of other columns as its replica identity, so publishing it would make updates fail '
      'after an upgrade to PostgreSQL 18', g.stored)
  END AS hazard
FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
LEFT JOIN (
  SELECT attrelid, min(attname) FILTER (WHERE attgenerated = 's') AS stored, min(attname) FILTER (WHERE attgenerated = 'v') AS virtual,
    array_agg(attnum) AS numbers
  FROM pg_attribute WHERE attrelid >= 16384 AND attgenerated <> '' AND NOT attisdropped GROUP BY attrelid) g ON g.attrelid = c.oid
LEFT JOIN pg_index i ON indrelid = c.oid AND indisvalid AND indimmediate
  AND CASE relreplident WHEN 'd' THEN indisprimary WHEN 'i' THEN indisreplident END,
LATERAL (SELECT relreplident = 'f' OR indexrelid IS NOT NULL
  AND CASE WHEN arrayoverlap((indkey::int2[])[:indnkeyatts - 1], g.numbers) THEN fanlight.logs_generated(c.oid) ELSE true END AS identified) u
WHERE c.oid >= 16384 AND relkind IN ('r', 'p', 'm', 'f') AND relpersistence <> 't';

-- `refusal` says why a table is not followed. `publication` is NULL unless the log has all of the
-- table's changes. It takes a new value whenever some of them may have been left out.
-- After a migration the catalogs' statistics are far too low, and nested loops would take seconds.
CREATE OR REPLACE FUNCTION fanlight.cover() RETURNS TABLE (id oid, kind "char", identified boolean, home name, refusal text, publication text)
LANGUAGE plpgsql STABLE SET jit = off SET enable_nestloop = off AS $$
BEGIN
  RETURN QUERY
  SELECT f.id, f.kind, f.identified, f.home, CASE
      WHEN f.hazard IS NOT NULL THEN f.hazard
      WHEN f.id IN (SELECT fanlight.left_out()) THEN 'it is left out, by fanlight setup --leave-out, under this name or an earlier one'
      WHEN f.id NOT IN (SELECT fanlight.reached()) THEN 'it is not published, since none of the reading node''s --roles can reach it'
      WHEN f.kind = 'p' THEN NULL
      WHEN NOT f.owned AND (m.version IS NULL OR NOT has_table_privilege(e.reader, f.id, 'SELECT'))
        THEN format('only its owner can publish it, and the login of fanlight setup is %I', pg_get_userbyid(fanlight.publisher()))
      WHEN NOT (has_table_privilege(e.reader, c.oid, 'SELECT') AND has_schema_privilege(e.reader, relnamespace, 'USAGE'))
        THEN format('the nodes'' role %I may not read it', e.name)
      WHEN relrowsecurity AND NOT e.bypasses AND (relforcerowsecurity OR NOT pg_has_role(e.reader, relowner, 'USAGE'))
        THEN format('its row security would filter the copy, since the nodes'' role %I lacks BYPASSRLS', e.name)
    END AS refusal,
    m.version AS publication
  FROM fanlight.fitness f JOIN pg_class c ON c.oid = f.id
  LEFT JOIN fanlight.members m ON m.id = f.id AND m.publication = f.home AND m.whole AND NOT m.filtered AND f.identified
  LEFT JOIN (
    SELECT oid AS reader, rolname AS name, rolsuper OR rolbypassrls AS bypasses FROM pg_roles
    WHERE (rolname = (fanlight.option('engine'::text))[1] OR oid = fanlight.publisher()) IS TRUE ORDER BY oid = fanlight.publisher() LIMIT 1) e ON true
  WHERE fanlight.is_user_schema(f.schema);
END $$;

CREATE OR REPLACE VIEW fanlight.coverage AS SELECT * FROM fanlight.cover();
