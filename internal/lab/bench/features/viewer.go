package features

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/fanlight/fanlight/client"
	"github.com/fanlight/fanlight/internal/serve/auth"
)

// patience is the most that any one wait may take.
const patience = 5 * time.Minute

// viewer is a user who watches one feature's query, and the tick.
type viewer struct {
	feature      *feature
	claims       map[string]any
	client       *client.Client
	tick, result *client.Subscription
	// waited is how long the first result took, and primary how long the primary last took for it.
	waited, primary time.Duration

	ticked chan struct{}
	mutex  sync.Mutex
	// arrived is when the last tick did, and committed the primary's time of it.
	arrived, committed time.Time
	lastTick           string
	updates, resets    int
}

// refusal is a query's own error, which is a finding and no failure of the run.
type refusal struct{ error }

func (f *feature) databaseRole() string { return rolePrefix + cmp.Or(f.role, "plain") }

func (f *feature) query(user int) client.Query {
	if f.param == nil {
		return client.Query{SQL: f.sql}
	}
	if f.written {
		return client.Query{SQL: strings.ReplaceAll(f.sql, "$1", f.param(user))}
	}
	return client.Query{SQL: f.sql, Params: []client.Cell{client.Text(f.param(user))}}
}

// signIn connects a user, and then times the first result. All users share the first node.
func (r *run) signIn(ctx context.Context, f *feature, user int) (_ *viewer, err error) {
	v := &viewer{feature: f, ticked: make(chan struct{}, 1), claims: map[string]any{"sub": strconv.Itoa(user), "role": f.databaseRole(), "group": groupOf(user)}}
	config := client.Config{URLs: r.cluster.URLs()[:1], OnEvent: v.onEvent}
	if config.Token, err = auth.Sign(r.cluster.JWTSecret, v.claims); err != nil {
		return nil, err
	}
	if v.client, err = client.New(config); err != nil {
		return nil, err
	}
	if err := v.subscribe(ctx, f.query(user)); err != nil {
		v.client.Close()
		return nil, err
	}
	return v, nil
}

func (v *viewer) subscribe(ctx context.Context, query client.Query) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	v.tick = v.client.Subscribe(client.Query{SQL: "SELECT n FROM tick WHERE id = 1", Tag: "tick"})
	if _, err := v.tick.Wait(ctx); err != nil {
		return err
	}
	start := time.Now()
	v.result = v.client.Subscribe(query)
	_, err := v.result.Wait(ctx)
	v.waited = time.Since(start)
	if _, own := errors.AsType[*client.Error](err); own {
		return refusal{err}
	}
	return err
}

func (v *viewer) onEvent(e *client.Event) {
	now := time.Now()
	v.mutex.Lock()
	defer v.mutex.Unlock()
	for _, change := range e.Changes {
		switch {
		case change.Subscription.Query().Tag != nil && len(change.Rows) > 0:
			v.arrived, v.committed, v.lastTick = now, e.CommitTime, change.Rows[0][0].Text
			select {
			case v.ticked <- struct{}{}:
			default:
			}
		case change.Kind == client.ChangeUpdate:
			v.updates++
		case change.Kind == client.ChangeReset && change.Reason != "initial":
			v.resets++
		}
	}
}

// await gives the time at which a tick arrived, and that of its commit. No later one may be made meanwhile.
func (v *viewer) await(ctx context.Context, tick int) (arrived, committed time.Time, err error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for {
		v.mutex.Lock()
		arrived, committed, last := v.arrived, v.committed, v.lastTick
		v.mutex.Unlock()
		if last == strconv.Itoa(tick) {
			return arrived, committed, nil
		}
		select {
		case <-v.ticked:
		case <-ctx.Done():
			return arrived, committed, fmt.Errorf("a commit never reached user %s: %w", v.claims["sub"], context.Cause(ctx))
		}
	}
}

func (v *viewer) counts() (updates, resets int) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return v.updates, v.resets
}

// compare checks a user's result against the primary's answer for that user.
func (r *run) compare(ctx context.Context, v *viewer) error {
	got, query := v.result.Result(), v.result.Query()
	if got.Err != nil {
		return refusal{got.Err}
	}
	claims, err := json.Marshal(v.claims)
	if err != nil {
		return err
	}
	if err := r.exec(ctx, "BEGIN; SET LOCAL TIME ZONE 'UTC'; SET LOCAL ROLE "+v.feature.databaseRole()); err != nil {
		return err
	}
	if err := r.db.ExecParams(ctx, "SELECT set_config('request.jwt.claims', $1, true)", [][]byte{claims}, nil, nil, nil).Read().Err; err != nil {
		return err
	}
	var params [][]byte
	for _, param := range query.Params {
		params = append(params, []byte(param.Text))
	}
	start := time.Now()
	want := r.db.ExecParams(ctx, query.SQL, params, nil, nil, nil).Read()
	v.primary = time.Since(start)
	if err := errors.Join(want.Err, r.exec(ctx, "ROLLBACK")); err != nil {
		return err
	}
	same := func(cell client.Cell, text []byte) bool {
		return cell.Null == (text == nil) && cell.Text == string(text)
	}
	if !slices.EqualFunc(got.Rows, want.Rows, func(a client.Row, b [][]byte) bool { return slices.EqualFunc(a, b, same) }) {
		return fmt.Errorf("wrong: user %s has %v, and the primary gives %q", v.claims["sub"], got.Rows, want.Rows)
	}
	return nil
}
