package gateway

import (
	"context"
	"crypto/rand"
	"errors"
	"net"
	"strings"
	"time"

	"go.opentelemetry.io/otel/codes"

	"github.com/fanlight/fanlight/internal/format/protocol"
	"github.com/fanlight/fanlight/internal/serve/auditlog"
	"github.com/fanlight/fanlight/internal/serve/auth"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
)

const (
	// maxReasonBytes bounds what a stranger's token can put in a line.
	maxReasonBytes = 200
	// connectionIDBytes makes a connection's name unique among all nodes' and restarts, with 80 bits.
	connectionIDBytes = 16
)

// caller is who is at the other end of a connection, as operators are told. The connection's mu guards it.
type caller struct {
	// signedInAt is in Unix seconds, and zero until then.
	signedInAt int64
	// party is nil unless there is an audit log or a tracer.
	party *auditlog.Party
}

// remote is the client's address. For a connection of DialSelf, that is the address of the request that it serves.
func (c *connection) remote() string {
	address := c.socket.RemoteAddr().String()
	if behind, found := c.gateway.dialedFor.Load(address); found {
		return behind.(string)
	}
	return address
}

// party needs mu. It is for a gateway that has an audit log or a tracer.
func (c *connection) party() *auditlog.Party {
	if c.caller.party == nil {
		c.caller.party = &auditlog.Party{Connection: strings.ToLower(rand.Text()[:connectionIDBytes]), Remote: c.remote()}
	}
	return c.caller.party
}

// audit needs mu.
func (c *connection) audit(line auditlog.Line) {
	if log := c.gateway.config.Audit; log != nil {
		line.Party = *c.party()
		log.Write(new(line))
	}
}

// noteToken follows the check of a token. If that failed, the connection's end has the line.
func (c *connection) noteToken(grant *auth.Grant, began time.Time, resumes bool, err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	config, event := &c.gateway.config, auditlog.Refresh
	if c.caller.signedInAt == 0 {
		event = auditlog.SignIn
	}
	if err == nil && event == auditlog.SignIn {
		c.caller.signedInAt = began.Unix()
	}
	if grant.Role != "" && (config.Audit != nil || config.Tracer != nil) {
		party := c.party()
		party.Iss, party.Sub, party.Role = grant.Iss, grant.Sub, grant.Role
	}
	if err == nil {
		c.audit(auditlog.Line{Event: event, Resumed: resumes})
	}
	if config.Tracer != nil {
		span := c.startSpan(string(event), began)
		if _, notice := explain(err); notice != nil {
			span.SetStatus(codes.Error, notice.Code)
		}
		span.End()
	}
}

// noteEnd follows the end of a connection. It needs mu.
func (c *connection) noteEnd(err error, cause string, notice *protocol.Error) {
	c.dropAllAwaited()
	switch {
	case c.gateway.config.Audit == nil:
	case errors.Is(err, errOrigin):
		c.audit(auditlog.Line{Event: auditlog.Refusal, Reason: err.Error()})
	case !c.upgraded: // The connection that serves a plain request has its lines.
	case cause == causeToken || cause == causeRefused:
		c.audit(refusalLine(notice))
	case c.caller.signedInAt != 0:
		c.audit(auditlog.Line{Event: auditlog.Disconnect, Reason: cause})
	}
}

func refusalLine(notice *protocol.Error) auditlog.Line {
	return auditlog.Line{Event: auditlog.Refusal, Code: notice.Code, Reason: notice.Message[:min(len(notice.Message), maxReasonBytes)]}
}

// Refused records that Config.HTTP did not take a request's token. It takes the request's context, and what Verify gave.
func Refused(ctx context.Context, grant auth.Grant, err error) {
	c := connectionOf(ctx)
	if _, notice := explain(err); notice != nil && c.gateway.config.Audit != nil {
		c.mu.Lock()
		defer c.mu.Unlock()
		party := c.party()
		party.Iss, party.Sub, party.Role = grant.Iss, grant.Sub, grant.Role
		c.audit(refusalLine(notice))
	}
}

// noteQuery records a request to subscribe or resume, and the gateway's own reason to refuse it, if any.
func (c *connection) noteQuery(request *protocol.Request, excess *protocol.Error, denied error) {
	if c.gateway.config.Audit == nil {
		return
	}
	line := auditlog.Line{Event: auditlog.Subscribe}
	if excess != nil {
		line = refusalLine(excess)
	} else if denied != nil {
		line = refusalLine(protocol.NewError(sqlerr.From(denied).Code, denied.Error(), 0))
	}
	line.Subscription, line.Resumed = request.ID, request.Kind == protocol.RequestResume
	if len(request.SQL) <= c.gateway.config.Limits.SQLBytes {
		line.Query = c.gateway.names.Of(request.SQL)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.audit(line)
}

// SelfDialer is DialSelf for a request to Config.HTTP, whose context it takes. Operators are shown that request's address.
func SelfDialer(request context.Context) func(ctx context.Context, network, address string) (net.Conn, error) {
	c := connectionOf(request)
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := c.gateway.DialSelf(ctx, network, address)
		if err != nil {
			return nil, err
		}
		own, behind := conn.LocalAddr().String(), c.remote()
		c.gateway.dialedFor.Store(own, behind)
		return &dialedConn{conn, func() { c.gateway.dialedFor.CompareAndDelete(own, behind) }}, nil
	}
}
