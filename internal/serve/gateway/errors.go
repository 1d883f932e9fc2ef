package gateway

import (
	"errors"
	"os"
	"time"

	"github.com/fanlight/fanlight/internal/format/protocol"
	"github.com/fanlight/fanlight/internal/live/delivery"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
)

const (
	codeShutdown         sqlerr.Code = "57P01"
	codeCannotConnectNow sqlerr.Code = "57P03"

	// minRetry is the least time to retry, since none would tell the client to give up.
	minRetry = 100 * time.Millisecond
)

// Why connections end, as the metrics name it.
const (
	causeClient    = "client"
	causeSilent    = "silent"
	causeSlow      = "slow"
	causeToken     = "token"
	causeProtocol  = "protocol"
	causeRefused   = "refused"
	causeFull      = "full"
	causeDisplaced = "displaced"
	causeAbandoned = "abandoned"
	causeShutdown  = "shutdown"
	causeSpare     = "spare"
	causeInternal  = "internal"
)

var (
	errShutdown = errors.New("the node is shutting down")
	errSlow     = errors.New("the client does not read as fast as its results change")
	errInternal = errors.New("the node failed; see its log")
	errEnded    = errors.New("the connection has ended")
)

// ErrExpired ends a connection whose token has expired.
var ErrExpired = sqlerr.New(sqlerr.InvalidAuthorization, "invalid JWT: "+protocol.ExpiredEnding)

// explain gives the cause of a connection's end, and what to tell the client, if anything.
func explain(err error) (cause string, notice *protocol.Error) {
	if refusal, ok := errors.AsType[*delivery.Refusal](err); ok {
		return causeRefused, protocol.NewError(codeCannotConnectNow, refusal.Message, max(refusal.RetryAfter, minRetry))
	}
	if e, ok := errors.AsType[*sqlerr.Error](err); ok && e.Code == sqlerr.TooManyConnections {
		return causeRefused, protocol.NewError(e.Code, e.Message, 0)
	} else if ok {
		return causeToken, protocol.NewError(e.Code, e.Message, 0)
	}
	switch {
	case errors.Is(err, protocol.ErrViolation):
		return causeProtocol, protocol.NewError(sqlerr.ProtocolViolation, err.Error(), 0)
	case errors.Is(err, errShutdown):
		return causeShutdown, protocol.NewError(codeShutdown, err.Error(), minRetry)
	case errors.Is(err, errNoSpare):
		return causeSpare, protocol.NewError(codeCannotConnectNow, err.Error(), minRetry)
	case errors.Is(err, errSlow):
		return causeSlow, protocol.NewError(sqlerr.InsufficientResources, err.Error(), time.Second)
	case errors.Is(err, errInternal):
		return causeInternal, protocol.NewError(sqlerr.Internal, err.Error(), time.Second)
	case errors.Is(err, errDisplaced):
		return causeDisplaced, nil
	case errors.Is(err, errAbandoned):
		return causeAbandoned, nil
	case errors.Is(err, os.ErrDeadlineExceeded):
		return causeSilent, nil
	default:
		return causeClient, nil
	}
}
