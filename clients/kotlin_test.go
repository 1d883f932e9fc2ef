package clients

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/fanlight/fanlight/client"
	"github.com/fanlight/fanlight/internal/lab/kotlintest"
	"github.com/fanlight/fanlight/internal/lab/pgtest"
	"github.com/fanlight/fanlight/internal/lab/testkit"
	"github.com/fanlight/fanlight/internal/serve/auth"
)

var kotlinSeeds = flag.Int("kotlin-seeds", 1, "how many random runs of the outbox TestKotlinOnACluster makes")

// kotlinServer is the application's server for clients/kotlin/test/Scenario.kt.
type kotlinServer struct {
	t      *testing.T
	secret string
	notes  atomic.Int64

	mu sync.Mutex
	db *pgx.Conn
	// users has the sub of each token, and decided the outcome of each key.
	users   map[string]string
	decided map[string]bool
}

func (s *kotlinServer) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	body, err := io.ReadAll(r.Body)
	if err != nil {
		return
	}
	var turn int64
	if r.URL.Path == "/note" {
		turn = s.notes.Add(1) % 12
	}
	switch turn {
	case 2:
		fmt.Fprint(w, "<html>Sign in to this network</html>")
		return
	case 5: // It commits after its client has given up, and may have sent later ones.
		time.Sleep(700 * time.Millisecond)
	}
	answer, err := s.answer(r, string(body), turn == 11)
	if err != nil && s.t.Context().Err() == nil {
		s.t.Errorf("%s of %s: %v", r.URL.Path, body, err)
	}
	if turn == 8 {
		panic(http.ErrAbortHandler)
	}
	fmt.Fprint(w, answer)
}

// answer gives a receipt also for a write that it loses, as a failover may.
func (s *kotlinServer) answer(r *http.Request, body string, lose bool) (string, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if r.URL.Path == "/token" {
		return s.sign(body)
	}
	user, key := s.users[r.Header.Get("Authorization")], r.Header.Get("Idempotency-Key")
	if r.URL.Path != "/sql" && !strings.HasPrefix(key, fmt.Sprintf("%.16x-", sha256.Sum256([]byte(user)))) {
		return "", errors.New("the key is not one that applyOnce takes from " + user)
	}
	statement := map[string]string{
		"/sql":    body,
		"/finish": fmt.Sprintf("UPDATE jobs SET status = 'done' WHERE id = %s AND assignee = '%s'", body, user),
		"/note":   fmt.Sprintf("INSERT INTO notes (author, body) VALUES ('%s', '%s')", user, body),
	}[r.URL.Path]
	ctx := context.Background()
	tx, err := s.db.Begin(ctx)
	if err != nil {
		return "", err
	}
	defer func() { _ = tx.Rollback(ctx) }()
	applied, known := s.decided[key]
	if !known || key == "" {
		tag, err := tx.Exec(ctx, statement)
		if err != nil {
			return "", err
		}
		applied = tag.RowsAffected() > 0 || key == ""
	}
	var receipt string
	if err = tx.QueryRow(ctx, client.ReceiptSQL).Scan(&receipt); err == nil && !lose {
		s.decided[key], err = applied, tx.Commit(ctx)
	}
	if !applied {
		return fmt.Sprintf(`{"receipt": %q, "refusal": {"message": "not yours"}}`, receipt), err
	}
	return fmt.Sprintf(`{"receipt": %q}`, receipt), err
}

func (s *kotlinServer) sign(body string) (string, error) {
	var claims map[string]any
	decoder := json.NewDecoder(strings.NewReader(body))
	decoder.UseNumber()
	if err := decoder.Decode(&claims); err != nil {
		return "", err
	}
	token, err := auth.Sign(s.secret, claims)
	s.users[token] = fmt.Sprint(claims["sub"])
	return token, err
}

// It checks saved rows, the outbox and the manual's sample, and times small and large results.
func TestKotlinOnACluster(t *testing.T) {
	t.Parallel()
	command := kotlintest.Command(t, "Scenario")
	cluster, _ := startCluster(t)
	pgtest.Exec(t, cluster.DB, `
		CREATE TABLE jobs (id int PRIMARY KEY, title text, assignee text, status text DEFAULT 'open');
		CREATE TABLE notes (n serial PRIMARY KEY, author text, body text);
		CREATE TABLE items (id bigint PRIMARY KEY, title text, n int, price numeric(10, 2), due_at timestamptz);
		GRANT SELECT ON jobs, notes, items TO authenticated;
		ALTER TABLE jobs ENABLE ROW LEVEL SECURITY;
		CREATE POLICY own ON jobs USING (assignee = auth.jwt() ->> 'sub');
		INSERT INTO jobs VALUES (1, 'Boiler', 'ann'), (2, 'Pump', 'ann'), (3, 'Roof', 'bob');
		INSERT INTO items SELECT n, 'Service call ' || n, n % 4, n / 7.0, now() FROM generate_series(1, 10000) AS n`)
	server := httptest.NewServer(&kotlinServer{
		t: t, secret: cluster.JWTSecret, db: pgtest.Connect(t, cluster.DB), users: map[string]string{}, decided: map[string]bool{},
	})
	t.Cleanup(server.Close)
	command = append(command, cluster.Nodes[0].URL, server.URL, t.TempDir(), fmt.Sprint(*kotlinSeeds))
	output, err := exec.CommandContext(t.Context(), command[0], command[1:]...).CombinedOutput()
	t.Logf("%s", output)
	testkit.Check(t, err)
}
