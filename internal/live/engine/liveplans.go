package engine

import (
	"sync"
	"weak"

	"github.com/fanlight/fanlight/internal/base/memory"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
)

const (
	// The plans of live subscriptions may take as much as the node's windows. One of more than
	// largePlanBytes starts only while they are below one largePlansShare of that.
	largePlanBytes  = 128 << 10
	largePlansShare = 4
	// A user who pays for more than one payerShare of it adds none once they take one heavyPayersShare.
	// That leaves room for the large plans of others.
	payerShare       = 16
	heavyPayersShare = 8
)

var errNoRoomForPlan = sqlerr.New(sqlerr.InsufficientResources, "this node has no memory to spare for the query's plan: pass long lists as parameters")

// livePlans counts the plans that subscriptions hold, whether or not the cache still does. Plans are
// shared, so each counts once: for the user who asked for it first, until nobody holds it.
type livePlans struct {
	mu     sync.Mutex
	memory *memory.Node
}

// payer is a user. One without a subject is its connection, or a visitor could use up the share of all.
type payer struct {
	subject string
	visitor weak.Pointer[session]
}

func (s *session) payer() payer {
	if s.who.Subject == "" {
		return payer{visitor: weak.Make(s)}
	}
	return payer{subject: s.who.Subject}
}

// hasRoomFor reports whether a subscription may start to hold its plan. A ceiling of zero is none.
func (l *livePlans) hasRoomFor(sub *subscription, ceiling int) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	bound := l.memory.LastBound(ceiling, memory.Plans)
	if bound == 0 || sub.planned.holders > 0 {
		return true
	}
	all, own := int(l.memory.Used(memory.Plans)), int(l.memory.UsedBy(memory.Plans, memory.PayerOf(sub.session.payer())))
	switch {
	case sub.resumed && own < bound/heavyPayersShare:
		return all < bound // Another node may have given the user that much.
	case own > bound/payerShare:
		return all < bound/heavyPayersShare
	case sub.planned.bytes > largePlanBytes:
		return all < bound/largePlansShare
	default:
		return all < bound
	}
}

// charge has a subscription count for a plan in place of any other, or for none.
func (l *livePlans) charge(sub *subscription, p *planned) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if p != nil {
		if p.holders++; p.holders == 1 {
			p.payer = sub.session.payer()
			l.add(p.payer, p.bytes)
		}
	}
	if old := sub.charged; old != nil {
		if old.holders--; old.holders == 0 {
			l.add(old.payer, -old.bytes)
		}
	}
	sub.charged = p
}

func (l *livePlans) add(who payer, bytes int) {
	l.memory.Add(memory.Plans, memory.PayerOf(who), int64(bytes))
}
