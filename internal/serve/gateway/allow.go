package gateway

import (
	"github.com/fanlight/fanlight/internal/format/protocol"
	"github.com/fanlight/fanlight/internal/live/delivery"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
)

// Allow judges the SQL, or the query's name, that a client of a role sent.
type Allow func(role, sent string) (Permit, error)

// Permit is what a client may run.
type Permit struct {
	SQL string
	// Canonical is what cursors bind in place of SQL, if the client did not spell that itself.
	Canonical string
	// ByRole says that another role might be refused.
	ByRole bool
}

// A connection keeps no texts to judge again. The client's resumes bring them.
var errOtherRole = &delivery.Refusal{Message: "the allowed queries depend on the role, which has changed"}

// resolve puts the SQL to run in a request, unless its query is not allowed. One that is too long is left for the limits.
func (c *connection) resolve(request *protocol.Request) (Permit, error) {
	config := &c.gateway.config
	if config.Allow == nil || len(request.SQL) > config.Limits.SQLBytes {
		return Permit{}, nil
	}
	permit, err := config.Allow(c.holder.role, request.SQL)
	if err == nil {
		request.SQL, c.byRole = permit.SQL, c.byRole || permit.ByRole
	}
	return permit, err
}

// deny takes back and rejects a subscription whose query is not allowed.
func (c *connection) deny(id uint32, err error) {
	c.mu.Lock()
	c.subscriptions.remove(id)
	c.mu.Unlock()
	c.gateway.metrics.notAllowed.Inc()
	c.reply(protocol.AppendReject(newBatch(), id, protocol.NewError(sqlerr.From(err).Code, err.Error(), 0)))
}
