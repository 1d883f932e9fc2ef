package parse

import "testing"

func TestRedactLeavesNoValue(t *testing.T) {
	for sql, want := range map[string]string{
		"SELECT id\n  FROM jobs -- of ann\n WHERE who = 'ann' /* too */ AND n > -1.5e3 LIMIT 10": "SELECT id FROM jobs WHERE who = ? AND n > -? LIMIT ?",
		`SELECT f(E'a\'b') || $x$a$x$ || U&'\0061' || N'a' || B'01' || X'1F' || 'a'` + "\n'b'":   "SELECT f(?) || ? || ? || N? || ? || ? || ?",
		"SELECT a AS \"\x1b[2J\n\"":                                                              "SELECT a AS \"\uFFFD[2J\uFFFD\"",
		"SELECT 1, a, 2 FROM t WHERE id IN (1, 2,3) AND b = $1":                                  "SELECT ?, a, ? FROM t WHERE id IN (?) AND b = $1",
		`SELECT 0x1F + 99999999999999999999 AS "é 'x'", U&"a" FROM t WHERE d > date'2030-01-01'`: `SELECT ? + ? AS "é 'x'", U&"a" FROM t WHERE d > date?`,
	} {
		if got, err := Redact(sql); got != want || err != nil {
			t.Errorf("Redact(%q) = %q, %v, want %q", sql, got, err, want)
		}
	}
	if got, err := Redact("SELECT 'open"); got != "" || err == nil {
		t.Errorf("an open quote gave %q, %v", got, err)
	}
}

func TestCanonicalIgnoresOnlyWhatTheParserDoes(t *testing.T) {
	const base = `SELECT "Id", Émile FROM jobs WHERE a <= 'X y' LIMIT 10`
	want, _ := Canonical(base)
	for sql, same := range map[string]bool{
		"select \"Id\",Émile\r\n\tFROM JOBS /* c */ where A<='X y' limit 10; -- d": true,
		`SELECT "id", Émile FROM jobs WHERE a <= 'X y' LIMIT 10`:                   false,
		`SELECT "Id", émile FROM jobs WHERE a <= 'X y' LIMIT 10`:                   false,
		`SELECT "Id", Émile FROM jobs WHERE a <= 'x y' LIMIT 10`:                   false,
		`SELECT "Id", Émile FROM jobs WHERE a <= 'X  y' LIMIT 10`:                  false,
		`SELECT "Id", Émile FROM jobs WHERE a < = 'X y' LIMIT 10`:                  false,
		`SELECT "Id", Émile FROM jobs WHERE a <= 'X y' LIMIT 100`:                  false,
		`SELECT "Id", Émile FROM jobs -- WHERE a <= 'X y' LIMIT 10`:                false,
		base + "; SELECT 1": false,
	} {
		if got, err := Canonical(sql); err != nil || (got == want) != same {
			t.Errorf("%q is the same: %t, %v, want %t", sql, got == want, err, same)
		}
	}
}
