package host

import (
	"strings"
	"testing"
)

func TestEveryTypeReachesClientsUnderItsNameInSQL(t *testing.T) {
	t.Parallel()
	s := newSite(t, `CREATE TYPE pair AS (x int, y int); CREATE TYPE _odd AS (x int); CREATE TYPE span AS RANGE (subtype = float8)`)
	s.sql(`DO $$ BEGIN EXECUTE (SELECT format('CREATE TABLE typed (id int PRIMARY KEY, %s)', string_agg(format('a%s %s, b%1$s %2$s[]', oid, oid::regtype), ', '))
		FROM pg_type WHERE typarray <> 0 AND typname NOT LIKE 'reg%' AND typname <> 'aclitem'
			AND (typtype IN ('b', 'r', 'm') AND oid < 10000 OR typname IN ('pair', '_odd', 'span'))); END $$;
		GRANT SELECT ON typed TO authenticated`)
	want := s.sql(`SELECT string_agg(format_type(atttypid, NULL), ';' ORDER BY attnum) FROM pg_attribute WHERE attrelid = 'typed'::regclass AND attnum > 0`)
	var got []string
	for _, column := range s.start(1).view("SELECT * FROM typed").subscription.Result().Columns {
		got = append(got, column.Type)
	}
	if strings.Join(got, ";") != want {
		t.Errorf(" got %s\nwant %s", strings.Join(got, ";"), want)
	}
}
