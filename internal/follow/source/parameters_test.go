package source

import (
	"testing"

	"github.com/fanlight/fanlight/internal/lab/pgtest"
)

func TestAParameterHasTheTypeThatPostgreSQLInfers(t *testing.T) {
	t.Parallel()
	m := follow(t, pgtest.Start(t).URL(), `CREATE TABLE t (id int PRIMARY KEY, small int2, b bit(4)); GRANT SELECT ON t TO authenticated;
		INSERT INTO t VALUES (1, 1, '1010'), (2, 2, '0001')`)
	for sql, values := range map[string][]string{
		"SELECT id FROM t WHERE $1::bit(4) = b AND $1 = b":                          {"1010", "xA", "101", "2"},
		"SELECT $1::varbit(2), $1":                                                  {"xA", "b1"},
		"SELECT id FROM t WHERE $1::bit(4) = b AND upper($1) = '1010'":              {"1010"},
		"SELECT sum(id) OVER (ORDER BY id RANGE $1 PRECEDING) FROM t ORDER BY 1":    {"1", "3000000000"},
		"SELECT sum(id) OVER (ORDER BY small RANGE $1 PRECEDING) FROM t ORDER BY 1": {"1", "40000"},
	} {
		for _, text := range values {
			wantEqual(t, sql+" with "+text, outcome(m.answer(sql, &text)), outcome(m.databaseAnswerWith(sql, text)))
		}
	}
}

func (m *mirror) databaseAnswerWith(sql, param string) (texts []string, err error) {
	result := pgtest.Connect(m.t, m.ownerURL).PgConn().ExecParams(m.t.Context(), sql, [][]byte{[]byte(param)}, nil, nil, nil).Read()
	for _, row := range result.Rows {
		texts = append(texts, rowText(row))
	}
	return texts, result.Err
}
