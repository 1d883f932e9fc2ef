package ddl

import (
	"strings"
	"testing"

	"github.com/fanlight/fanlight/internal/sql/parse"
)

// forms have an @ for each operand.
var forms = strings.Split(`@ OR @; @ AND @; NOT @; @ = @; @ < @; @ + @; @ * @; @ ^ @; -@; @ || @; @ ->> @; @ IS NULL; @ IS NOT TRUE; @ IS DISTINCT FROM @;
@ IS NOT DISTINCT FROM @; @ IN (@, @); @ NOT IN (SELECT @); @ = ANY (ARRAY[@]); @ > ALL (SELECT @); @ BETWEEN @ AND @; @ NOT BETWEEN SYMMETRIC @ AND @;
@ LIKE @; @ NOT ILIKE @ ESCAPE @; @ SIMILAR TO @; @ COLLATE "C"; @::int; @::varchar(3)[]; @[@]; @[@:@]; @.f; @ AT TIME ZONE @; EXISTS (SELECT @);
CASE @ WHEN @ THEN @ END; coalesce(@, @); nullif(@, @); position(@ IN @); substring(@ FROM @ FOR @); extract(year FROM @); trim(BOTH @ FROM @);
ROW(@, @); (@, @) OVERLAPS (@, @); (SELECT @ FROM f(@) ORDER BY @ LIMIT @); @ OPERATOR(pg_catalog.+) @; sum(@) FILTER (WHERE @) OVER (PARTITION BY @)`, ";")

var terms = strings.Split(`-1; -1.5; 1e10; 'it''s'; E'a\\b\n'; B'101'; X'1F'; NULL; true; 't'::boolean; 'f'::bool; 'a'::char; 'a'::"char"; 'a'::bpchar; 'a'::char(3);
1::int4; 1::bigint; 1::float; 1::float(3); 1::real; 1::double precision; 1::decimal(5, 2); 1::pg_catalog.int4; 'a'::pg_catalog.text; '1'::bit; '1'::bit varying(3);
date '2020-01-01'; '1:00'::time(2) with time zone; timestamp(3) '2020-01-01'; '2020-01-01'::timestamptz; interval '1' day; interval '1:2' hour to second(2);
interval(3) '1 s'; '{}'::json; '{}'::jsonb; '(1,2)'::point; '{}'::int[3][]; '{}'::int ARRAY; current_date; current_timestamp(2); current_user; $1; "Mixed Case"."select"; "user"; U&"d\0061t"; é;
ARRAY[[1], [2]]; ARRAY[]::int[]; ARRAY(SELECT 1); pg_catalog.lower('A'); pg_catalog.btrim('a'); trim('a'); trim(LEADING FROM 'a'); timezone('utc', x); pg_catalog.timezone('utc', x);
substring('a', 1, 2); substring('a' FOR 2); overlay('a' PLACING 'b' FROM 1); "left"('a', 1); left('a', 1); f(a => 1); f(VARIADIC x); count(*); greatest(1, 2); x IS NORMALIZED; x AT LOCAL; x IS JSON; like_escape(a, b);
string_agg(DISTINCT a, ',' ORDER BY a DESC NULLS LAST); percentile_cont(0.5) WITHIN GROUP (ORDER BY a); x != y; x ISNULL; x ~~ y; (x).*; (1, 2); ''; ' ';
(SELECT 1 FETCH FIRST ROW ONLY); (SELECT 1 LIMIT ALL); (SELECT a ORDER BY a FETCH FIRST 2 ROWS WITH TIES); (TABLE t); (VALUES (1)); ((SELECT 1 LIMIT 1) UNION SELECT 2 INTERSECT SELECT 3);
((SELECT 1 UNION SELECT 2) INTERSECT SELECT 3); (SELECT 1 EXCEPT (SELECT 2 EXCEPT SELECT 3)); (SELECT FROM a CROSS JOIN (b LEFT JOIN c ON x)); (SELECT FROM a JOIN (b CROSS JOIN c) ON x); (SELECT FROM (a CROSS JOIN b) RIGHT JOIN c USING (x));
(SELECT FROM ONLY a, LATERAL unnest(x, y) WITH ORDINALITY u(p, q, n)); (SELECT FROM jsonb_to_record(j) AS r(a int)); (SELECT FROM ROWS FROM (f(), g())); (SELECT DISTINCT ON (a) a GROUP BY ROLLUP (a, (b, c)), ());
(WITH RECURSIVE r(n) AS MATERIALIZED (SELECT 1) SELECT FROM r); (SELECT sum(a) OVER (w ROWS BETWEEN 1 PRECEDING AND CURRENT ROW EXCLUDE TIES) WINDOW w AS (ORDER BY a)); (SELECT 1 AS "order" FOR UPDATE SKIP LOCKED)`, ";")

func TestEveryOperandKeepsItsPlace(t *testing.T) {
	var expressions []string
	for _, term := range terms {
		expressions = append(expressions, "(a OR ("+term+")::text) IS NULL")
	}
	for _, form := range forms {
		for _, operand := range forms {
			expressions = append(expressions, strings.ReplaceAll(form, "@", "("+strings.ReplaceAll(operand, "@", "(x)")+")"))
		}
	}
	for _, sql := range expressions {
		tree, err := parse.Expression(sql)
		if err != nil {
			t.Fatalf("%s: %v", sql, err)
		}
		if text, err := exprText(tree); err != nil || !parsesTo("SELECT "+text, selectOf(tree)) {
			t.Errorf("%s is stored as %q: %v", strings.TrimSpace(sql), text, err)
		}
	}
}
