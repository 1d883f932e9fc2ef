package demo

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/fanlight/fanlight/internal/format/receipt"
	"github.com/fanlight/fanlight/internal/serve/auth"
)

const (
	tokenLifetime   = 10 * time.Minute
	maxRequestBytes = 1 << 10
	// customersPerRegion is as in the workload's seed.
	customersPerRegion = 800
)

// user is someone that a visitor can be. The fields follow from the workload's seed and its queries.
type user struct {
	ID     int    `json:"id"`
	Kind   string `json:"kind"`
	Region int    `json:"region"`
	// Cleared is the claim that shows confidential jobs.
	Cleared bool   `json:"cleared"`
	Skill   string `json:"skill,omitempty"`
}

// String is the user's name on the page.
func (u user) String() string { return fmt.Sprint(strings.ToUpper(u.Kind[:1]), u.Kind[1:], " ", u.ID) }

var users = []user{
	{ID: 10, Kind: "dispatcher", Region: 1},
	{ID: 30, Kind: "dispatcher", Region: 1, Cleared: true},
	{ID: 460, Kind: "dispatcher", Region: 2},
	{ID: 1, Kind: "technician", Region: 1, Skill: "electrical"},
	{ID: 2, Kind: "technician", Region: 1, Skill: "heating"},
	{ID: 3, Kind: "technician", Region: 1, Skill: "network", Cleared: true},
	{ID: 452, Kind: "technician", Region: 2, Skill: "plumbing"},
}

var titles = map[string][]string{
	"electrical": {"Fuse box trips", "No power upstairs", "Sparking socket"},
	"heating":    {"Boiler will not light", "Cold radiators", "Thermostat stuck"},
	"network":    {"Router is down", "Cut fibre", "No signal in the office"},
	"plumbing":   {"Burst pipe", "Blocked drain", "Leak under the sink"},
}

// request has the fields of all actions.
type request struct {
	User  int    `json:"user"`
	Job   int64  `json:"job,string"`
	Skill string `json:"skill"`
	// Assignee is who is to get the job.
	Assignee int `json:"assignee"`
	// Status is the job's as the visitor saw it.
	Status string `json:"status"`
	Node   int    `json:"node"`
	On     bool   `json:"on"`
}

// refusal is an error of the visitor's.
type refusal struct{ error }

func refuse(format string, args ...any) error { return refusal{fmt.Errorf(format, args...)} }

// action answers a request with JSON.
type action func(context.Context, request) (any, error)

func (a action) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	var given request
	if err := json.NewDecoder(http.MaxBytesReader(w, r.Body, maxRequestBytes)).Decode(&given); err != nil {
		http.Error(w, "the request is not valid: "+err.Error(), http.StatusBadRequest)
		return
	}
	answer, err := a(r.Context(), given)
	if _, refused := errors.AsType[refusal](err); refused {
		http.Error(w, err.Error(), http.StatusBadRequest)
	} else if err != nil {
		http.Error(w, briefly(err), http.StatusInternalServerError)
	} else {
		w.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(w).Encode(answer) // It fails only if the visitor has gone.
	}
}

// briefly words a failure for a visitor. The driver's own text lists each address that it has tried.
func briefly(err error) string {
	_, unreached := errors.AsType[*pgconn.ConnectError](err)
	_, broken := errors.AsType[net.Error](err)
	if refused, ok := errors.AsType[*pgconn.PgError](err); ok {
		return "The database says: " + refused.Message + "."
	} else if unreached || broken || errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, pgconn.ErrConnClosed) {
		return "The database cannot be reached."
	}
	return err.Error()
}

// forUser makes an action that needs one of the demo's users.
func forUser(do func(context.Context, user, request) (any, error)) action {
	return func(ctx context.Context, r request) (any, error) {
		u, err := findUser(r.User)
		if err != nil {
			return nil, err
		}
		return do(ctx, u, r)
	}
}

func findUser(id int) (user, error) {
	i := slices.IndexFunc(users, func(u user) bool { return u.ID == id })
	if i < 0 {
		return user{}, refuse("the demo has no user %d", id)
	}
	return users[i], nil
}

func (d *Demo) actions() map[string]action {
	return map[string]action{
		"state": func(ctx context.Context, _ request) (any, error) { return d.state(ctx), nil },
		"node":  d.switchNode,
		"traffic": func(ctx context.Context, r request) (any, error) {
			err := d.setTraffic(r.On)
			return d.state(ctx), err
		},
		"token": forUser(func(_ context.Context, u user, _ request) (any, error) {
			claims := map[string]any{"sub": strconv.Itoa(u.ID), "role": "authenticated", "cleared": u.Cleared, "exp": time.Now().Add(tokenLifetime).Unix()}
			return auth.Sign(d.cluster.JWTSecret, claims)
		}),
		"create": forUser(d.createJob),
		"assign": forUser(d.assignJob),
		"advance": forUser(func(ctx context.Context, u user, r request) (any, error) {
			return d.write(ctx, "UPDATE jobs SET status = CASE status WHEN 'assigned' THEN 'started' ELSE 'done' END WHERE assignee_id = $1 AND id = $2 AND status = $3", u.ID, r.Job, r.Status)
		}),
		"access": forUser(func(ctx context.Context, u user, r request) (any, error) {
			return d.write(ctx, "UPDATE region_members SET active = $1 WHERE user_id = $2", r.On, u.ID)
		}),
		"bulk": func(ctx context.Context, _ request) (any, error) {
			return d.write(ctx, "UPDATE jobs SET due_at = due_at + interval '1 hour' WHERE status = 'open'")
		},
	}
}

func (d *Demo) createJob(ctx context.Context, u user, r request) (any, error) {
	choices := titles[r.Skill]
	if choices == nil {
		return nil, refuse("the demo has no skill %q", r.Skill)
	}
	if err := d.checkAccess(ctx, u, u.Region); err != nil {
		return nil, err
	}
	customer := (u.Region-1)*customersPerRegion + 1 + rand.N(customersPerRegion)
	return d.write(ctx, `INSERT INTO jobs (region_id, customer_id, skill, priority, title, price, due_at)
		VALUES ($1, $2, $3, 1, $4, $5, now() + interval '4 hours')`, u.Region, customer, r.Skill, choices[rand.N(len(choices))], 80+rand.N(300))
}

func (d *Demo) assignJob(ctx context.Context, u user, r request) (any, error) {
	assignee, err := findUser(r.Assignee)
	if err != nil {
		return nil, err
	}
	for _, party := range []user{u, assignee} {
		if err := d.checkAccess(ctx, party, u.Region); err != nil {
			return nil, err
		}
	}
	return d.write(ctx, `UPDATE jobs SET status = 'assigned', assignee_id = $1
		WHERE id = $2 AND region_id = $3 AND status = 'open' AND (NOT confidential OR $4)`, assignee.ID, r.Job, u.Region, assignee.Cleared)
}

// checkAccess guards a write. The backend writes as the tables' owner, whom no policy binds.
func (d *Demo) checkAccess(ctx context.Context, u user, region int) error {
	const member = "SELECT EXISTS (SELECT FROM region_members WHERE user_id = $1 AND region_id = $2 AND active)"
	var allowed bool
	if err := d.db.QueryRow(ctx, member, u.ID, region).Scan(&allowed); err != nil || allowed {
		return err
	}
	return refuse("%s has no access to region %d.", u, region)
}

// written is what a page needs to wait for its own write.
type written struct {
	Rows    int64  `json:"rows"`
	Receipt string `json:"receipt"`
}

func (d *Demo) write(ctx context.Context, sql string, args ...any) (w written, err error) {
	err = pgx.BeginFunc(ctx, d.db, func(tx pgx.Tx) error {
		tag, err := tx.Exec(ctx, sql, args...)
		if err != nil {
			return err
		}
		w.Rows = tag.RowsAffected()
		return tx.QueryRow(ctx, receipt.SQL).Scan(&w.Receipt)
	})
	return w, err
}
