package node

import (
	"log/slog"
	"net/url"
	"strings"
	"testing"

	"github.com/fanlight/fanlight/internal/lab/testkit"
)

func TestMalformedVariablesOfOpenTelemetryStopNoNodeAndShowNoCredential(t *testing.T) {
	t.Setenv("OTEL_EXPORTER_OTLP_HEADERS", "Authorization: Bearer hunter2")
	t.Setenv("OTEL_RESOURCE_ATTRIBUTES", "zone=a,")
	var log strings.Builder
	defer slog.SetDefault(slog.Default())
	slog.SetDefault(slog.New(slog.NewTextHandler(&log, nil)))
	provider, err := newTracerProvider(t.Context(), &Config{OTLPEndpoint: &url.URL{Scheme: "http", Host: "127.0.0.1:0"}})
	testkit.Check(t, err)
	testkit.Check(t, provider.Shutdown(t.Context()))
	if got := log.String(); !strings.Contains(got, "parse headers") || strings.Contains(got, "hunter2") {
		t.Errorf("the log has %q", got)
	}
}
