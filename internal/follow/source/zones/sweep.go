package zones

import (
	"context"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/fanlight/fanlight/internal/sql/value"
)

// sweepMoments is how many moments of one zone a step of a sweep looks at.
const sweepMoments = 3000

// Lender runs one step of a sweep on a connection. It sets the pace.
type Lender func(step func(*pgx.Conn) error) error

// Sweep goes through all the years of every zone at steps that no period fits between. It gives found
// new lines whenever a zone has a change that they lack. The order is random, so that sweeps that are
// cut short do not all cover the same zones.
func Sweep(ctx context.Context, lines string, lend Lender, found func(lines string)) error {
	var names []string
	err := lend(func(conn *pgx.Conn) (err error) {
		names, err = list(ctx, conn)
		return err
	})
	if err != nil {
		return err
	}
	rand.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
	for _, name := range names {
		amended, err := sweepZone(ctx, lines, name, lend)
		if err != nil {
			return err
		}
		if amended != lines {
			lines = amended
			found(lines)
		}
	}
	return nil
}

func sweepZone(ctx context.Context, lines, name string, lend Lender) (string, error) {
	table := value.PatchedZones(lines)
	periods := table.Periods(strings.ToLower(name))
	for first := fine.first; first < fine.last && periods != nil; first += sweepMoments * fine.step {
		z, part := &zone{name: name}, grid{first, min(first+sweepMoments*fine.step, fine.last), fine.step}
		z.confirm(periods)
		z.moments = slices.DeleteFunc(z.moments, func(at int64) bool { return at < part.first || at > part.last })
		if err := lend(func(conn *pgx.Conn) error { return look(ctx, conn, []*zone{z}, part) }); err != nil {
			return "", err
		}
		if len(z.gaps) > 0 {
			var rules map[string][]value.ZonePeriod
			err := lend(func(conn *pgx.Conn) (err error) {
				rules, err = observe(ctx, conn, []string{name}, table, fine)
				return err
			})
			return amend(lines, rules), err
		}
	}
	return lines, nil
}
