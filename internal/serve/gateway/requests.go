package gateway

import (
	"context"
	"errors"
	"time"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/format/protocol"
	"github.com/fanlight/fanlight/internal/format/receipt"
	"github.com/fanlight/fanlight/internal/live/delivery"
)

// handle takes a request together with the error from reading it, since a query that is too long
// ends only its own subscription.
func (c *connection) handle(ctx context.Context, request *protocol.Request, readErr error) error {
	switch {
	case request.Kind == protocol.RequestSubscribe:
		admitted, err := c.admit(request, readErr)
		if admitted {
			c.noteBegun(request)
			c.session.Subscribe(subscriptionOf(request))
		}
		return err
	case errors.Is(readErr, protocol.ErrTooLong):
		return protocol.Violation("request %d is too long", request.Kind)
	case readErr != nil:
		return readErr
	case request.Kind == protocol.RequestUnsubscribe:
		c.unsubscribe(request.ID)
	case request.Kind == protocol.RequestRefresh:
		return c.refresh(ctx, request.Token)
	case request.Kind == protocol.RequestPing:
		c.acknowledge(request.Position)
		c.pong()
	case request.Kind == protocol.RequestSpare:
		c.offer(true)
	case request.Kind == protocol.RequestAwait:
		c.session.Await(request.Position)
	case request.Kind == protocol.RequestReceipt && c.gateway.config.FindReceipt != nil:
		c.findReceipt(request)
	default:
		return protocol.Violation("request %d came after signing in", request.Kind)
	}
	return nil
}

// admit records a subscription, or rejects it and says why.
func (c *connection) admit(request *protocol.Request, readErr error) (admitted bool, err error) {
	limits := &c.gateway.config.Limits
	var excess *protocol.Error
	var denied error
	if errors.Is(readErr, protocol.ErrTooLong) {
		excess = overLimit("the query is too long: the limits are %d bytes of SQL and %d of parameters, and %d parameters", limits.SQLBytes, paramBytes, protocol.MaxParams)
	} else if err = readErr; err == nil {
		var permit Permit
		permit, denied = c.resolve(request)
		c.mu.Lock()
		excess, err = c.subscriptions.add(request, permit, limits)
		c.mu.Unlock()
	}
	if excess != nil {
		c.gateway.metrics.rejected.Inc()
		c.reply(protocol.AppendReject(newBatch(), request.ID, excess))
	}
	if err != nil || excess != nil {
		return false, err
	}
	if denied != nil {
		c.deny(request.ID, denied)
	}
	return denied == nil, nil
}

// noteBegun has a first result leave out the rows that an earlier connection brought.
func (c *connection) noteBegun(request *protocol.Request) {
	if request.Summary == nil {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.encoder.Begun == nil {
		c.encoder.Begun = map[uint32]*protocol.Summary{}
	}
	c.encoder.Begun[request.ID] = request.Summary
}

func subscriptionOf(request *protocol.Request) delivery.Subscription {
	params := make([]*string, len(request.Params))
	for i := range request.Params {
		if cell := &request.Params[i]; !cell.Null {
			params[i] = &cell.Text
		}
	}
	return delivery.Subscription{ID: request.ID, SQL: request.SQL, Params: params, After: request.Position}
}

func (c *connection) unsubscribe(id uint32) {
	c.mu.Lock()
	live := c.subscriptions.remove(id)
	delete(c.encoder.Begun, id)
	c.mu.Unlock()
	if live {
		c.session.Unsubscribe(id)
	}
}

func (c *connection) refresh(ctx context.Context, token string) error {
	c.input.charge(c.input.requests, refreshCost)
	role := c.holder.role
	who, err := c.checkToken(ctx, token, false)
	if err == nil && c.byRole && who.Role != role {
		return errOtherRole
	}
	if err == nil {
		c.session.Reidentify(who)
	}
	return err
}

// acknowledge only measures. A node keeps nothing for a client, which says where it is when it resumes.
func (c *connection) acknowledge(applied lsn.Position) {
	c.mu.Lock()
	sent := c.encoder.Position
	c.mu.Unlock()
	if applied != 0 && applied <= sent {
		c.gateway.metrics.clientLags.Observe(float64(sent - applied))
	}
}

// findReceipt keeps nothing, so the client asks again once it is further. A text that is no receipt may be a later release's.
func (c *connection) findReceipt(request *protocol.Request) {
	finding := receipt.Finding{Outcome: receipt.Unknown}
	if r, err := receipt.Parse(request.Receipt); err == nil {
		finding = c.gateway.config.FindReceipt(r, request.History, request.Position)
	}
	c.reply(protocol.AppendFinding(newBatch(), request.ID, finding))
}

func (c *connection) pong() {
	c.reply(protocol.AppendPong(newBatch(), c.gateway.clock(time.Now()), c.standing()))
}
