package sqltest

import (
	"fmt"
	"testing"

	"github.com/fanlight/fanlight/internal/lab/sqlgen"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
)

// The same as TestAgainstPostgreSQL, for the forms that its generator keeps away from.
func TestEdgesAgainstPostgreSQL(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+(*seeds+3)/4; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			g := sqlgen.NewEdges(seed)
			p := pair{t: t, ours: Open(t), theirs: NewJudge(t)}
			p.write(g.Schema())
			for step := 0; step < *steps && !t.Failed(); step++ {
				if step%8 == 7 {
					p.write(g.Migration())
				} else {
					p.write(g.Transaction())
				}
				user := g.User()
				for _, q := range append(g.Family(), g.Family()...) {
					p.compareOutcomes(user, q)
				}
				if _, err := query(t.Context(), p.ours.Store, user, g.Tied()); err != nil { // It compares the plans.
					t.Error(err)
				}
			}
		})
	}
}

// compareOutcomes is compare for a query that a guard may end.
func (p *pair) compareOutcomes(user sqlgen.User, q sqlgen.Query) {
	want := p.theirs.Ask(user, q)
	got, err := query(p.t.Context(), p.ours.Store, user, q)
	if err != nil {
		got = Answer{Code: string(sqlerr.From(err).Code)}
	}
	if got.Text(false) != want.Text(false) || want.Code != "" && want.Code != string(sqlerr.InsufficientPrivilege) {
		p.t.Errorf("%s-- as %s\n%s;\nFanlight:   %s %v\nPostgreSQL: %s %s", p.theirs.Script(), user.Claims, q.SQL, got.Text(false), err, want.Text(false), want.Message)
	}
}
