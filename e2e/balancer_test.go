package e2e

import (
	"bytes"
	"fmt"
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
	address, _ := startBalancer(t, "haproxy", nodes)
	testkit.Eventually(t, "all nodes are marked down", func() bool { return min(checks[0].Load(), checks[1].Load(), checks[2].Load()) > 4 })
	for range nodes {
		check(t, exec.CommandContext(t.Context(), testkit.Need(t, "curl"), "-sf", "-m", "20", "--noproxy", "*", "http://"+address).Run())
	}
}

func TestEachBalancerPassesTheLargestTokenAndParameters(t *testing.T) {
	for name := range balancers {
		t.Run(name, func(t *testing.T) { passesTheLargestRequest(t, name) })
	}
}

func passesTheLargestRequest(t *testing.T, balancer string) {
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { _, _ = io.Copy(io.Discard, r.Body) }))
	t.Cleanup(server.Close)
	node := &local.Node{URL: "ws://" + server.Listener.Addr().String()}
	address, _ := startBalancer(t, balancer, []*local.Node{node, node, node})
	var code int
	testkit.Eventually(t, "an answer", func() bool {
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

func TestNginxLogsNoParameterWhileNodesAreDown(t *testing.T) {
	down := &local.Node{URL: fmt.Sprint("ws://127.0.0.1:", testkit.FreePort(t))}
	address, nginx := startBalancer(t, "nginx", []*local.Node{down, down, down})
	testkit.Eventually(t, "nginx answers", func() bool {
		return exec.CommandContext(t.Context(), testkit.Need(t, "curl"), "-s", "--noproxy", "*", "http://"+address+"/live?param=private").Run() == nil
	})
	check(t, nginx.Cancel())
	_ = nginx.Wait() // Its log is whole once it has ended, with whatever status.
	if log := nginx.stderr.String(); strings.Contains(log, "private") {
		t.Errorf("the log has\n%s", log)
	}
}
