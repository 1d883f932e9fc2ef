package gateway

import (
	"context"
	"time"

	"go.opentelemetry.io/otel/attribute"
	"go.opentelemetry.io/otel/codes"
	"go.opentelemetry.io/otel/trace"

	"github.com/fanlight/fanlight/internal/live/delivery"
)

// A wait ends in one of these, or in a SQLSTATE.
const (
	answered   = "answered"
	unanswered = "unanswered"
)

// startSpan begins a trace. It needs mu, and a Config.Tracer.
func (c *connection) startSpan(name string, began time.Time) trace.Span {
	_, span := c.gateway.config.Tracer.Start(context.Background(), name, trace.WithTimestamp(began), trace.WithSpanKind(trace.SpanKindServer))
	if span.IsRecording() {
		party := c.party()
		span.SetAttributes(
			attribute.String("fanlight.connection", party.Connection), attribute.String("fanlight.issuer", party.Iss),
			attribute.String("enduser.id", party.Sub), attribute.String("enduser.role", party.Role),
		)
	}
	return span
}

// traceSubscription leaves one that is not sampled as it is.
func (c *connection) traceSubscription(a *awaited) {
	c.mu.Lock()
	span := c.startSpan("subscribe", a.asked)
	c.mu.Unlock()
	if span.IsRecording() {
		span.SetAttributes(attribute.Int64("fanlight.subscription", int64(a.id)), attribute.String("db.query.text", c.gateway.names.Of(a.sql)))
		a.span, a.timing = span, new(delivery.Timing)
	}
}

// endTrace adds a span for each stage that the engine got to. Without an answer, the engine may still be writing those times.
func (c *connection) endTrace(a *awaited, outcome string) {
	if a.span == nil {
		return
	}
	now := time.Now()
	defer a.span.End(trace.WithTimestamp(now))
	a.span.SetAttributes(attribute.String("fanlight.outcome", outcome))
	if outcome == unanswered {
		return
	} else if outcome != answered {
		a.span.SetStatus(codes.Error, outcome)
	}
	parent, starts := trace.ContextWithSpan(context.Background(), a.span), []time.Time{a.asked, a.timing.Began, a.timing.Planned, {}}
	for i, name := range []string{"wait", "plan", "first_result"} {
		if starts[i].IsZero() {
			return
		}
		end := starts[i+1]
		if end.IsZero() {
			end = now
		}
		_, stage := c.gateway.config.Tracer.Start(parent, name, trace.WithTimestamp(starts[i]))
		stage.End(trace.WithTimestamp(end))
	}
}
