package parse

import "testing"

func TestACommentMayStandWhereverASpaceMay(t *testing.T) {
	for sql, parses := range map[string]bool{
		"SELECT 1 NOT /* yet */ IN (1)":                      true,
		"SELECT 1 ORDER BY 1 NULLS -- é\n FIRST":             true,
		"SELECT now()::timestamp WITH /* a */ TIME ZONE":     true,
		"SELECT 'a' -- and\n 'b'":                            true,
		"SELECT U&'d!0061' /* a */ UESCAPE /* b */ '!'":      true,
		"SELECT date /* of birth */ '2020-01-01' -- at last": true,
		"SELECT 'a' /* and */\n 'b'":                         false,
	} {
		if _, err := Statements(sql); (err == nil) != parses {
			t.Errorf("%q gave %v", sql, err)
		}
	}
	if sql := "SELECT '/* a */', $$-- b$$, 1"; blankComments(sql) != sql {
		t.Errorf("literals became %s", blankComments(sql))
	}
}
