package match

import "github.com/fanlight/fanlight/internal/sql/catalog"

// Cost is the most that one change can take, in hashes and offers.
type Cost struct {
	// Narrow is for a commit of a few changes. Wide is for a longer one, in which many routes with equal values count as few.
	Narrow, Wide int
}

func (c Cost) plus(routes int) Cost { return Cost{c.Narrow + routes, c.Wide + min(routes, fewRoutes)} }

// Costlier reports whether the index's routes may pass a bound, together with those of a directory unless that is nil.
func (x *Index) Costlier(bound Cost, also *Directory) bool {
	costs := map[catalog.TableID]Cost{}
	for table, shapes := range x.tables {
		for _, s := range shapes {
			fullest := 0
			for equal := range s.keys.all {
				fullest = max(fullest, equal.len())
			}
			costs[table] = costs[table].plus(fullest)
		}
	}
	if also != nil {
		for table, shapes := range also.shapes {
			for _, s := range shapes {
				costs[table] = costs[table].plus(s.fullest)
			}
		}
	}
	for _, c := range costs {
		if c.Narrow > bound.Narrow || c.Wide > bound.Wide {
			return true
		}
	}
	return false
}
