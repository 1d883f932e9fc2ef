package e2e

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/fanlight/fanlight/internal/lab/local"
	"github.com/fanlight/fanlight/internal/lab/testkit"
)

func TestHAProxyUsesTheNodesThatRunWhenNoneIsReady(t *testing.T) {
	const paused = 0
	var checks [3]atomic.Int32
	var nodes []*local.Node
	for i := range checks {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path == "/readyz" {
				checks[i].Add(1)
				w.WriteHeader(http.StatusServiceUnavailable)
			}
			if i == paused {
				<-r.Context().Done()
			}
		}))
		t.Cleanup(server.Close)
		nodes = append(nodes, &local.Node{URL: "ws://" + server.Listener.Addr().String()})
	}
	address := startBalancer(t, "haproxy", nodes)
	testkit.Eventually(t, "all nodes are marked down", func() bool { return min(checks[0].Load(), checks[1].Load(), checks[2].Load()) > 4 })
	for range nodes {
		check(t, exec.CommandContext(t.Context(), testkit.Need(t, "curl"), "-sf", "-m", "20", "--noproxy", "*", "http://"+address).Run())
	}
}

func TestNginxPassesTheLargestTokenAndParameters(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { _, _ = io.Copy(io.Discard, r.Body) }))
	t.Cleanup(server.Close)
	node := &local.Node{URL: "ws://" + server.Listener.Addr().String()}
	address := startBalancer(t, "nginx", []*local.Node{node, node, node})
	var code int
	testkit.Eventually(t, "nginx answers", func() bool {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, "http://"+address+"/query", bytes.NewReader(make([]byte, 2<<20)))
		check(t, err)
		request.Header.Set("Authorization", "Bearer "+strings.Repeat("x", 32<<10))
		response, err := http.DefaultClient.Do(request)
		if err == nil {
			code = response.StatusCode
			response.Body.Close()
		}
		return err == nil
	})
	if code != http.StatusOK {
		t.Errorf("it answers %d", code)
	}
}
