package node

import (
	"fmt"
	"math"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/fanlight/fanlight/internal/serve/auth"
)

func reportKeyOutages(metrics prometheus.Registerer, verifier *auth.Verifier) {
	promauto.With(metrics).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "fanlight_keys_trusted_seconds", Help: "How long the keys of a JWKS that cannot be fetched are still trusted. It is +Inf while all can be.",
	}, func() float64 {
		left := math.Inf(1)
		for _, outage := range verifier.KeyOutages() {
			left = min(left, outage.Left.Seconds())
		}
		return left
	})
	reportReload(metrics, "jwks-url", func() bool { return verifier.KeyOutages() != nil })
}

// keyOutages gives status.Node's.
func (n *node) keyOutages() (texts []string) {
	for _, outage := range n.verifier.KeyOutages() {
		effect := "Their tokens cannot sign in there."
		if outage.Left > 0 {
			effect = fmt.Sprintf("Their tokens can sign in there for %s more, by --jwks-max-age.", outage.Left.Round(time.Second))
		}
		texts = append(texts, fmt.Sprintf("the keys of %s: %s. %s", outage.Host, strings.ReplaceAll(outage.Cause.Error(), "\n", ": "), effect))
	}
	return texts
}
