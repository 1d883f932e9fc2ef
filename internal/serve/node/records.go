package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/url"
	"strings"
	"time"

	"github.com/go-logr/logr"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"go.opentelemetry.io/otel"
	"go.opentelemetry.io/otel/attribute"
	"go.opentelemetry.io/otel/exporters/otlp/otlptrace/otlptracehttp"
	"go.opentelemetry.io/otel/sdk/resource"
	sdktrace "go.opentelemetry.io/otel/sdk/trace"
	"golang.org/x/time/rate"

	"github.com/fanlight/fanlight/internal/serve/auditlog"
)

const (
	// waitingSpans is about a second of a storm. Further ones are dropped, and nobody waits.
	waitingSpans = 16 << 10
	exportEvery  = time.Second
)

// openRecords starts the audit log and the export of spans, if they are wanted. The result ends both.
func (n *node) openRecords(ctx context.Context, metrics prometheus.Registerer) (closeAll func(), err error) {
	factory := promauto.With(metrics)
	factory.NewCounterFunc(prometheus.CounterOpts{Name: "fanlight_audit_lines_lost_total", Help: "Lines that the audit log had no room for."}, func() float64 {
		return float64(n.audit.LostLines())
	})
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "fanlight_audit_log_failing", Help: "1 while the audit log cannot be written."}, func() float64 {
		if n.audit.Trouble() != nil {
			return 1
		}
		return 0
	})
	if n.config.AuditLog != "" {
		if n.audit, err = auditlog.Open(n.config.AuditLog); err != nil {
			return nil, err
		}
	}
	if n.config.OTLPEndpoint == nil {
		return n.audit.Close, nil
	}
	provider, err := newTracerProvider(ctx, &n.config)
	if err != nil {
		n.audit.Close()
		return nil, fmt.Errorf("setting up --otlp-endpoint: %w", err)
	}
	n.tracer = provider.Tracer("fanlight")
	return func() {
		n.audit.Close()
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), exportEvery)
		defer cancel()
		_ = provider.Shutdown(ctx) // A collector that is down must not hold up the stop.
	}, nil
}

// newTracerProvider also follows OpenTelemetry's own variables, for headers, certificates and the resource.
func newTracerProvider(ctx context.Context, config *Config) (*sdktrace.TracerProvider, error) {
	otel.SetLogger(logr.FromSlogHandler(withoutValues{slog.Default().Handler()}))
	exporter, err := otlptracehttp.New(ctx, otlptracehttp.WithEndpointURL(tracesURL(config.OTLPEndpoint)))
	if err != nil {
		return nil, err
	}
	own, err := resource.New(ctx, resource.WithHost(), resource.WithAttributes(
		attribute.String("service.name", "fanlight"), attribute.String("service.version", config.Version),
		attribute.String("service.instance.id", cmp.Or(config.Cluster.Advertise, config.Cluster.PeerListen)),
	), resource.WithFromEnv())
	if errors.Is(err, resource.ErrPartialResource) {
		slog.Warn("spans lack a part of their resource", "error", err)
	} else if err != nil {
		return nil, err
	}
	warning := rate.Sometimes{Interval: time.Minute}
	otel.SetErrorHandler(otel.ErrorHandlerFunc(func(err error) {
		warning.Do(func() { slog.Warn("spans cannot be exported, and are dropped", "error", err) })
	}))
	return sdktrace.NewTracerProvider(
		sdktrace.WithResource(own), sdktrace.WithSampler(sdktrace.TraceIDRatioBased(config.TraceRatio)),
		sdktrace.WithBatcher(exporter, sdktrace.WithMaxQueueSize(waitingSpans), sdktrace.WithBatchTimeout(exportEvery)),
	), nil
}

// withoutValues logs OpenTelemetry's complaints without what they quote, which may be a header's credential.
type withoutValues struct{ slog.Handler }

func (h withoutValues) Handle(ctx context.Context, complaint slog.Record) error {
	record := slog.NewRecord(complaint.Time, complaint.Level, "OpenTelemetry failed at a step, so check the OTEL_ variables", complaint.PC)
	record.AddAttrs(slog.String("step", complaint.Message))
	return h.Handler.Handle(ctx, record)
}

// tracesURL takes a collector's base URL, or the whole one for traces.
func tracesURL(endpoint *url.URL) string {
	const path = "/v1/traces"
	if strings.HasSuffix(endpoint.Path, path) {
		return endpoint.String()
	}
	return endpoint.JoinPath(path).String()
}
