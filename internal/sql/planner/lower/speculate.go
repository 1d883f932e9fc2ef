package lower

import (
	"slices"

	"github.com/fanlight/fanlight/internal/sql/planner/logical"
)

// The schema cannot tell whether `id IN (SELECT item_id FROM tags WHERE name = $1)` has ten keys or
// a million. With ten, the scan should be probed by them. With a million, it should test its own
// rows, above all if a limit ends it early. So the plan has both probes, and guards that count.
//
// These are the most keys that are used, for a scan that a limit drives and for any other.
const (
	fewKeysToStream = 1000
	fewKeys         = 50_000
)

// speculate narrows a scan that has no probe, or a broad one and a limit, by the first condition
// whose subquery may be short. It gives nil if there is none.
func (p prober) speculate(c choice, conditions []expr, limited bool) choice {
	if !p.live || len(c) != 1 || c[0].rating >= indirect || c[0].rating == broad && !limited {
		return nil
	}
	most := fewKeys
	if limited {
		most = fewKeysToStream
	}
	for _, e := range conditions {
		sub, ok := e.(*logical.Subquery)
		if !ok || sub.Result != nil || p.summarize(e).Volatile {
			continue
		}
		sources := p.keysOfRows(sub.Rel)
		if len(sources) == 0 || c[0].hasKey(sources[0].probes[0].keys[0].column) {
			continue
		}
		found, rows := sources[0].probes, sources[0].rows
		// Without a probe, the rows are cheap to count only if all are wanted, and worth it only to
		// spare reading a whole table.
		if p.rate(rows, nil) == everything && (len(rows.Where) > 0 || len(rows.Items) > 1 || c[0].rating == broad) {
			continue
		}
		many := &logical.Subquery{Rel: &logical.Limit{Input: rows, Count: logical.One, Offset: integer(most)}}
		few, all := p.merge(c[0], found[0]), c[0]
		few.given, all.given = append(few.given, logical.Not(many)), append(slices.Clip(all.given), many)
		return choice{few, all}
	}
	return nil
}
