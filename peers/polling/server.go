// Package polling serves Tallyhouse's live queries by multiplexed polling, in Hasura's manner: one
// statement answers a batch of subscribers, with their parameters and session variables as arrays
// and the permissions in its SQL, and a client is sent a whole result whenever it differs.
//
// It is a yardstick and no product: it runs whatever SQL a signed-in client sends.
package polling

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gobwas/ws"
	"github.com/gobwas/ws/wsutil"
	"github.com/golang-jwt/jwt/v5"
	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"
)

const (
	// maxBatches bounds the queue, which must hold every batch at once.
	maxBatches  = 1 << 16
	sendTimeout = 5 * time.Second
)

// settings make each statement plan once, and spare it what pays only for long ones.
var settings = map[string]string{"plan_cache_mode": "force_generic_plan", "jit": "off", "max_parallel_workers_per_gather": "0", "random_page_cost": "1.1"}

// Config describes a server.
type Config struct {
	// DB logs in as a role that row policies do not bind.
	DB          string `required:"" env:"POLLING_DB"`
	JWTSecret   string `required:"" env:"POLLING_JWT_SECRET"`
	Connections int    `required:""`
	BatchSize   int    `required:""`
}

// Request is a connection's one message.
type Request struct {
	Token   string
	Queries []Query
}

// Query is a live query.
type Query struct {
	SQL    string
	Params []string
}

// Result is the whole result of the query at a place in the Request.
type Result[Rows any] struct {
	Place int
	Rows  Rows
}

type server struct {
	Config
	// queue has each batch that is not running. A batch goes to the back as soon as it has run, so
	// the poll interval is always the shortest that the cores allow.
	queue chan *batch

	mutex sync.Mutex
	// planner describes new queries. filling has the newest batch of each.
	planner *pgx.Conn
	filling map[string]*batch
}

// Serve takes WebSocket connections until ctx ends or a poll fails.
func Serve(ctx context.Context, listener net.Listener, config Config) error {
	db, err := pgx.ParseConfig(config.DB)
	if err != nil {
		return err
	}
	maps.Copy(db.RuntimeParams, settings)
	s := &server{Config: config, queue: make(chan *batch, maxBatches), filling: map[string]*batch{}}
	if s.planner, err = pgx.ConnectConfig(ctx, db); err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	for range config.Connections {
		group.Go(func() error { return s.poll(ctx, db) })
	}
	group.Go(func() error {
		for {
			conn, err := listener.Accept()
			if err != nil {
				return errors.Join(ctx.Err(), err)
			}
			go s.serve(ctx, &session{conn: conn})
		}
	})
	if err := group.Wait(); !errors.Is(err, context.Canceled) {
		return err
	}
	return nil
}

func (s *server) poll(ctx context.Context, db *pgx.ConnConfig) error {
	conn, err := pgx.ConnectConfig(ctx, db)
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	p := &poller{conn: conn}
	for {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case b := <-s.queue:
			// A context that can end would cost a watcher for each statement.
			if err := p.poll(context.WithoutCancel(ctx), b); err != nil {
				return err
			}
			if !b.retire() {
				s.queue <- b
			}
		}
	}
}

func (s *server) serve(ctx context.Context, c *session) {
	defer c.close()
	if err := s.signIn(ctx, c); err != nil {
		slog.Warn("turned a client away", "error", err)
		return
	}
	_, _ = wsutil.ReadClientText(c.conn) // A client sends nothing more, so this waits until it goes.
}

func (s *server) signIn(ctx context.Context, c *session) error {
	if _, err := ws.Upgrade(c.conn); err != nil {
		return err
	}
	message, err := wsutil.ReadClientText(c.conn)
	if err != nil {
		return err
	}
	var request Request
	if err := json.Unmarshal(message, &request); err != nil {
		return err
	}
	claims := jwt.MapClaims{}
	if _, err := jwt.ParseWithClaims(request.Token, claims, func(*jwt.Token) (any, error) { return []byte(s.JWTSecret), nil }); err != nil {
		return err
	}
	for place, query := range request.Queries {
		values := append([]string{fmt.Sprint(claims["sub"]), fmt.Sprint(claims["cleared"])}, query.Params...)
		if err := s.subscribe(ctx, query.SQL, &subscriber{session: c, place: place, values: values}); err != nil {
			return err
		}
	}
	return nil
}

func (s *server) subscribe(ctx context.Context, sql string, who *subscriber) (err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	next := &batch{subscribers: []*subscriber{who}}
	if last := s.filling[sql]; last == nil {
		if next.statement, err = multiplex(ctx, s.planner, sql); err != nil {
			return err
		}
	} else {
		next.statement = last.statement
		if last.add(who, s.BatchSize) {
			return nil
		}
	}
	s.filling[sql] = next
	s.queue <- next
	return nil
}

// session is a client's connection.
type session struct {
	conn net.Conn
	gone atomic.Bool
}

// send writes a frame in one call, so several pollers may send at once.
func (c *session) send(message []byte) {
	_ = c.conn.SetWriteDeadline(time.Now().Add(sendTimeout))
	if _, err := c.conn.Write(ws.MustCompileFrame(ws.NewTextFrame(message))); err != nil {
		c.close()
	}
}

func (c *session) close() {
	c.gone.Store(true)
	_ = c.conn.Close()
}
