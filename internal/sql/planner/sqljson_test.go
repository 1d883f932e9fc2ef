package planner_test

import (
	"fmt"
	"testing"
)

func TestAnUntypedValueInTheStandardsJSONIsText(t *testing.T) {
	cat := sample(t).Clone()
	cat.Release = 18
	q := live(t, cat, "SELECT json_array($1), json_object('a': $2), json_value($3, '$.a')")
	if got := fmt.Sprint(q.Params); got != "[text text text]" {
		t.Errorf("the parameters are %s", got)
	}
}
