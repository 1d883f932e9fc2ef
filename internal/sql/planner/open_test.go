package planner_test

import (
	"errors"
	"testing"

	"github.com/fanlight/fanlight/internal/lab/sqltest"
	"github.com/fanlight/fanlight/internal/lab/testkit"
	"github.com/fanlight/fanlight/internal/sql/planner"
)

func TestTheseReadNoTimeOfTheToken(t *testing.T) {
	db := sqltest.Open(t, "CREATE TABLE t (org text PRIMARY KEY)", "GRANT SELECT ON t TO authenticated")
	for _, condition := range []string{"auth.jwt() @> jsonb_build_object('org', org)", "auth.jwt() <> '{}'", "jsonb_typeof(auth.jwt()) = 'object'"} {
		t.Run(condition, func(t *testing.T) {
			q, err := planner.Live(db.Catalog(), "authenticated", "SELECT org FROM t WHERE "+condition)
			if testkit.Check(t, err); q.ReadsTokenTimes {
				err = errors.New("each refresh resets it")
			}
			testkit.KnownBug(t, "whole-claims", err)
		})
	}
}
