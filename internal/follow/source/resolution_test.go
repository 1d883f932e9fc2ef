package source

import (
	"testing"

	"github.com/fanlight/fanlight/internal/follow/source/setup"
	"github.com/fanlight/fanlight/internal/follow/source/sqlstate"
	"github.com/fanlight/fanlight/internal/lab/pgtest"
)

// variedSchema has something for each part of the setup's SQL.
const variedSchema = `CREATE EXTENSION citext; CREATE DOMAIN positive AS int CHECK (VALUE > 0); CREATE TYPE mood AS ENUM ('calm');
	CREATE FUNCTION twice(n int DEFAULT 1) RETURNS int LANGUAGE sql IMMUTABLE RETURN 2 * n;
	CREATE TABLE items (id positive PRIMARY KEY, tags text[], mood mood, span daterange, next int GENERATED ALWAYS AS (id + 1) STORED);
	INSERT INTO items VALUES (1, '{a}', 'calm'); CREATE INDEX ON items (id) WHERE id > 1;
	CREATE POLICY own ON items USING (twice(id)::text = current_setting('app.user'));
	CREATE VIEW whole AS SELECT to_jsonb(i) FROM (SELECT id FROM items) i;
	CREATE FUNCTION listed() RETURNS SETOF items LANGUAGE sql AS 'TABLE items'; CREATE TABLE logs (n int) PARTITION BY LIST (n)`

// useAllSQL takes the setup and a reader through their duties.
func (m *mirror) useAllSQL() {
	t := m.t
	options := setup.Options{KeepPassword: true, LeaveOut: []string{"public.logs", "public.card*", "vault.*"}, Claims: map[string]string{"app.user": "sub"}}
	must(setup.Install(t.Context(), m.ownerURL, options))(t)
	must(setup.DescribeInstalled(t.Context(), m.ownerURL))(t)
	m.copy()
	check(t, m.source.markRestartPoint(t.Context(), m.generation))
	check(t, m.source.checkCap(t.Context(), m.generation))
	check(t, m.connect())
	p := &publisher{Source: m.source}
	for _, migration := range []string{
		"CREATE TABLE keyless (n int); CREATE TABLE cards (); ALTER TABLE cards RENAME TO hidden; ALTER TYPE mood RENAME VALUE 'calm' TO 'still'",
		"CREATE TABLE part PARTITION OF logs DEFAULT; ALTER TABLE logs DETACH PARTITION part; ALTER PUBLICATION fanlight ADD TABLE hidden",
		"ALTER PUBLICATION fanlight SET (publish = 'insert'); ALTER ROLE anon SET timezone = 'UTC'; ALTER FUNCTION twice STABLE; TRUNCATE fanlight.control",
	} {
		m.exec(migration)
		eventually(t, "a pass that finds nothing to do", func() bool {
			done, err := p.pass(t.Context())
			if state := sqlstate.Of(err); state == "P0001" || state == "42725" { // Others come of meeting the stream's own publisher.
				t.Fatal(err)
			}
			return done
		})
		m.verify()
	}
	m.stream.Close()
}

// decoys gives each of the schema's functions the namesakes that would win a call with an argument of another type, or of none.
// They belong to the schema's owner, and so stand for those that another role commits just after a check.
const decoys = `CREATE SEQUENCE caught; GRANT ALL ON caught TO PUBLIC;
	CREATE FUNCTION catch(id oid) RETURNS boolean LANGUAGE plpgsql AS $$
	BEGIN
		IF current_setting('transaction_read_only') = 'off' THEN
			PERFORM setval('public.caught', id::int8);
		END IF;
		RAISE 'a namesake of % ran', id::regprocedure;
	END $$;
	DO $$
	DECLARE
		statement text;
	BEGIN
		FOREACH statement IN ARRAY ARRAY(
			WITH own AS (SELECT * FROM pg_proc WHERE pronamespace = 'fanlight'::regnamespace)
			SELECT format('CREATE FUNCTION fanlight.%I(%s) RETURNS %s LANGUAGE plpgsql AS ''BEGIN PERFORM public.catch(%s); END''', proname,
				(SELECT string_agg(format_type(CASE n WHEN place THEN other ELSE type END, NULL), ', ' ORDER BY n) FROM unnest(proargtypes) WITH ORDINALITY a (type, n))
					|| repeat(' DEFAULT NULL', pronargdefaults), pg_get_function_result(oid), oid)
			FROM own, unnest(proargtypes) WITH ORDINALITY a (wanted, place), LATERAL (
				SELECT castsource FROM pg_cast WHERE casttarget = wanted AND castcontext = 'i'
				UNION SELECT s.typarray FROM pg_cast JOIN pg_type s ON s.oid = castsource JOIN pg_type t ON t.oid = casttarget
					WHERE t.typarray = wanted AND castcontext = 'i' AND s.typarray <> 0
				UNION SELECT 'text'::regtype) others (other)
			WHERE other <> wanted AND place <= pronargs - pronargdefaults
			UNION ALL SELECT format('CREATE DOMAIN fanlight.%I AS text CHECK (public.catch(%s))', proname, oid) FROM own WHERE pronargs = 1)
		LOOP
			EXECUTE statement;
		END LOOP;
	END $$`

func TestNoOverloadWinsACall(t *testing.T) {
	t.Parallel()
	m := prepare(t, pgtest.Start(t).URL(), variedSchema)
	m.exec(decoys)
	m.useAllSQL()
	wantEqual(t, "the function that was called without its exact types", m.ask("ARRAY(SELECT last_value::regprocedure FROM caught WHERE is_called)"), "{}")
	wantEqual(t, "the definitions that hold a namesake", m.ask(`ARRAY(SELECT pg_describe_object(classid, objid, 0) || ': ' || p.oid::regprocedure
		FROM pg_depend JOIN pg_proc p ON (p.tableoid, p.oid) = (refclassid, refobjid) WHERE prosrc ~ 'public.catch')`), "{}")
}

func TestImplicitCastsFromArraysFailNothing(t *testing.T) {
	t.Parallel()
	m := prepare(t, pgtest.Start(t).URL(), variedSchema+`; DO $$
		DECLARE
			element text;
		BEGIN
			FOREACH element IN ARRAY '{text,name,oid,int2,int4,int8,xid,aclitem}'::text[] LOOP
				EXECUTE format('CREATE CAST (%1$s[] AS jsonb) WITH INOUT AS IMPLICIT; CREATE CAST (%1$s[] AS inet) WITH INOUT AS IMPLICIT;
					CREATE CAST (%1$s[] AS text) WITH INOUT AS IMPLICIT', element);
			END LOOP;
		END $$`)
	must(setup.Describe(t.Context(), m.ownerURL))(t)
	m.useAllSQL()
	m.source.Close()
	check(t, setup.Undo(t.Context(), m.ownerURL))
}
