package window

import (
	"errors"

	"github.com/fanlight/fanlight/internal/live/match"
	"github.com/fanlight/fanlight/internal/live/sorted"
	"github.com/fanlight/fanlight/internal/sql/access"
)

// A keyring starts with a route for each key. Once its keys are a fair part of a range that holds
// all their rows, such as a tenant's, it is wide: it has only that range's routes, and turns away other
// keys' changes by their hash, without waking its set.

const (
	// A range may have rowsPerKey for each key. That bounds the changes that are offered in vain.
	rowsPerKey = 16
	// maxRouteBlock bounds the routes that are made in one allocation.
	maxRouteBlock = 32
)

// minWideKeys is the number of keys at which a keyring first seeks such a range. It does so again
// whenever they have doubled. Tests lower it.
var minWideKeys = 32

// route makes sure that the changes with a new key are offered.
func (k *keyring) route(p *Pass, r access.Range) error {
	if keys := len(k.asked); !k.wide && keys >= minWideKeys && keys&(keys-1) == 0 {
		if err := k.widen(p); err != nil {
			return err
		}
	}
	if k.wide {
		return nil
	}
	if last := len(k.routes) - 1; last < 0 || len(k.routes[last]) == cap(k.routes[last]) {
		k.routes = append(k.routes, make([]match.Route, 0, min(2<<min(len(k.routes), 8), maxRouteBlock)))
	}
	block := &k.routes[len(k.routes)-1]
	*block = append(*block, match.NewRoute(k.plan.scan.Table.ID, r, &k.scanner))
	k.set.addRoute(&(*block)[len(*block)-1])
	k.account.resize(routeBytes)
	return nil
}

func (k *keyring) keyRoutes(yield func(*match.Route) bool) {
	for _, block := range k.routes {
		for i := range block {
			if !yield(&block[i]) {
				return
			}
		}
	}
}

func (k *keyring) removeKeyRoutes() {
	for route := range k.keyRoutes {
		k.set.removeRoute(route)
		k.account.resize(-routeBytes)
	}
	k.routes = nil
}

// widen routes the first of the plan's wide scans that has few enough rows, if any has.
func (k *keyring) widen(p *Pass) error {
	defer p.resume(p.excuse(true))
	for _, scan := range k.plan.wide {
		if !k.suits(p, scan) {
			continue
		}
		s := &k.scanner
		if s.scan = scan; scan != k.plan.scan {
			if err := s.findRanges(p); err != nil {
				return err
			}
		}
		k.removeKeyRoutes()
		s.setRoutes(nil, sorted.Whole)
		k.wide = true
		break
	}
	return nil
}

// suits tries a scan with a scanner of its own, so that one that does not leaves no cells behind.
func (k *keyring) suits(p *Pass, scan *recipe) bool {
	var trial scanner
	trial.open(p, &k.account, scan)
	defer trial.close()
	keys := len(k.asked)
	return p.try(spareRevisedRows+2*keys, func() error {
		if err := trial.findRanges(p); err != nil {
			return err
		}
		if trial.ranges.Len() > keys/2 {
			return errTrial
		}
		if large, err := trial.hasRows(p, rowsPerKey*keys); large || err != nil {
			return errors.Join(errTrial, err)
		}
		return nil
	}) == nil
}
