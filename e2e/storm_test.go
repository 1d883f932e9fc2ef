package e2e

import (
	"context"
	"crypto/rand"
	"crypto/rsa"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"math/big"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/gobwas/ws"

	"github.com/fanlight/fanlight/client"
	"github.com/fanlight/fanlight/internal/base/wait"
	"github.com/fanlight/fanlight/internal/lab/local"
	"github.com/fanlight/fanlight/internal/lab/pgtest"
)

// startSmallNodes starts nodes of one core, whose certificate makes a handshake cost several milliseconds.
func startSmallNodes(t *testing.T, nodes int) (*local.Cluster, *tls.Config) {
	cluster := startDatabase(t, local.Config{Nodes: nodes, TLS: true})
	_, err := pgtest.Connect(t, cluster.DB).Exec(bounded(t), tallySchema)
	check(t, err)
	check(t, cluster.PrepareNodes(bounded(t), nil))

	key, err := rsa.GenerateKey(rand.Reader, 4096)
	check(t, err)
	template := &x509.Certificate{SerialNumber: big.NewInt(1), NotAfter: time.Now().Add(time.Hour), IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)}}
	der, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	check(t, err)
	certificate := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der})
	check(t, os.WriteFile(filepath.Join(cluster.Dir, "cert.pem"), certificate, 0o600))
	check(t, os.WriteFile(filepath.Join(cluster.Dir, "key.pem"), pem.EncodeToMemory(&pem.Block{Type: "RSA PRIVATE KEY", Bytes: x509.MarshalPKCS1PrivateKey(key)}), 0o600))
	for _, node := range cluster.Nodes {
		node.Env["GOMAXPROCS"] = "1"
		check(t, node.Start())
	}
	check(t, cluster.WaitReady(bounded(t)))
	trust := &tls.Config{RootCAs: x509.NewCertPool()}
	trust.RootCAs.AppendCertsFromPEM(certificate)
	return cluster, trust
}

// Clients that drop each handshake after 1.5 s and try again at once, as those of the first release do,
// offer these nodes several times the handshakes that they can finish.
func TestAStormOfImpatientClientsEnds(t *testing.T) {
	// The clients share the machine. More of them would time out waiting for a core, whatever the nodes did.
	impatient, patient := min(2000, 250*runtime.NumCPU()), 100
	cluster, trust := startSmallNodes(t, 2)
	urls := cluster.URLs()
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	var storm sync.WaitGroup
	var through, served, attempts atomic.Int64
	for i := range impatient {
		storm.Go(func() {
			for try := i; ctx.Err() == nil; try++ {
				if conn, _, _, err := (ws.Dialer{TLSConfig: trust, Timeout: 1500 * time.Millisecond}).Dial(ctx, urls[try%len(urls)]); err == nil {
					through.Add(1)
					conn.Close()
					return
				}
			}
		})
	}
	dial := func(ctx context.Context, network, address string) (net.Conn, error) {
		attempts.Add(1)
		return new(net.Dialer).DialContext(ctx, network, address)
	}
	for i := range patient {
		c := connect(t, client.Config{URLs: urls, Token: userToken(t, cluster.JWTSecret, fmt.Sprint(i)), TLS: trust, Dial: dial})
		storm.Go(func() {
			if _, err := c.Subscribe(client.Query{SQL: "SELECT n FROM tally"}).Wait(ctx); err == nil {
				served.Add(1)
			}
		})
	}
	storm.Wait()
	t.Logf("%d patient clients made %d attempts", patient, attempts.Load())
	if int(through.Load()) < impatient || int(served.Load()) < patient {
		t.Errorf("%d of %d impatient clients got through, and %d of %d others", through.Load(), impatient, served.Load(), patient)
	}
}

func TestARestartedNodeGetsItsShareBack(t *testing.T) {
	t.Parallel()
	const users = 300
	cluster := startDatabase(t, local.Config{Nodes: 2})
	pgtest.Exec(t, cluster.DB, tallySchema)
	startNodes(t, cluster)
	restarted := cluster.Nodes[1]
	restarted.Kill()
	a := newAudience(t, cluster, users, cluster.URLs()...)
	check(t, restarted.Start())
	check(t, restarted.WaitReady(bounded(t)))

	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	for reading(t, restarted, "fanlight_connections") < 0.9*users/2 {
		if err := wait.Sleep(ctx, 100*time.Millisecond); err != nil {
			t.Fatalf("the node has %.0f of %d users", reading(t, restarted, "fanlight_connections"), users)
		}
	}
	a.catchUp()
	for _, node := range cluster.Nodes {
		if refused := reading(t, node, `fanlight_connections_closed_total{cause="refused"}`); refused > 0 {
			t.Errorf("%s refused %.0f connections", node.Name, refused)
		}
	}
	if back := reading(t, restarted, "fanlight_moves_advised_total"); back > 0 {
		t.Errorf("the restarted node sent %.0f users back", back)
	}
}

func TestALargeClustersReaderHandsItsClientsOver(t *testing.T) {
	t.Parallel()
	const users = 110
	cluster := startDatabase(t, local.Config{Nodes: 11})
	pgtest.Exec(t, cluster.DB, tallySchema)
	startNodes(t, cluster)
	a := newAudience(t, cluster, users, cluster.URLs()...)

	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	for readers, kept := 0.0, 0.0; readers != 1 || kept > 0; {
		if err := wait.Sleep(ctx, 250*time.Millisecond); err != nil {
			t.Fatalf("%.0f readers have %.0f of %d users", readers, kept, users)
		}
		readers, kept = 0, 0
		for _, node := range cluster.Nodes {
			if reading(t, node, "fanlight_reader") == 1 {
				readers, kept = readers+1, kept+reading(t, node, "fanlight_connections")
			}
		}
	}
	a.catchUp()
}

// reading is the value of one series, or zero if the node has none.
func reading(t *testing.T, node *local.Node, series string) float64 {
	_, metrics := get(t, node.Admin+"/metrics")
	var value float64
	if _, rest, found := strings.Cut(metrics, "\n"+series+" "); found {
		_, err := fmt.Sscan(rest, &value)
		check(t, err)
	}
	return value
}
