package bench

import (
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/fanlight/fanlight/internal/lab/audit"
	"github.com/fanlight/fanlight/internal/lab/workload"
	"github.com/fanlight/fanlight/internal/serve/auth"
)

const (
	// Every step is audited for all users of a run with up to auditAllUpTo, and for auditedUsers of
	// a larger one. Every commit is checked for sweptUsers of those.
	auditAllUpTo = 2500
	auditedUsers = 500
	sweptUsers   = 20

	tokenLife = 24 * time.Hour
	anonRole  = "anon"
)

func roleOf(user workload.User) string {
	if role, ok := user.Claims["role"].(string); ok {
		return role
	}
	return anonRole
}

// roles lists the roles that the users claim.
func roles(users []workload.User) []string {
	set := map[string]bool{}
	for _, user := range users {
		set[roleOf(user)] = true
	}
	return slices.Sorted(maps.Keys(set))
}

// draw picks count users at random, or all if count is zero.
func draw(users []workload.User, count int, seed uint64) ([]workload.User, error) {
	if count > len(users) {
		return nil, fmt.Errorf("the workload has %d users at this size, which is fewer than %d", len(users), count)
	}
	if count == 0 {
		return users, nil
	}
	rand.New(rand.NewPCG(seed, 1)).Shuffle(len(users), func(i, j int) { users[i], users[j] = users[j], users[i] })
	return users[:count], nil
}

// assign signs the users' tokens, draws those to audit closely, and deals them out evenly to the
// workers that have room. Both a user's node and its worker are drawn at random, so that no pattern
// in a workload's ids can line up with them. Each worker has users of every node, so that a node's
// failure does not leave all of its handshakes to one machine.
func assign(users []workload.User, rooms []int, config *Config, jwtSecret string) ([][]AssignedUser, error) {
	stepped := auditedUsers
	if len(users) <= auditAllUpTo || config.Size == "small" {
		stepped = len(users)
	}
	expiry := time.Now().Add(config.Duration + tokenLife).Unix()
	shares, worker := make([][]AssignedUser, len(rooms)), 0
	for rank, i := range rand.New(rand.NewPCG(config.Seed, 0)).Perm(len(users)) {
		claims := map[string]any{"exp": expiry}
		maps.Copy(claims, users[i].Claims)
		text, err := json.Marshal(claims)
		if err != nil {
			return nil, err
		}
		assigned := AssignedUser{User: audit.User{Role: roleOf(users[i]), Claims: string(text)}, Subscriptions: users[i].Subscriptions, Places: users[i].Places}
		if assigned.Token, err = auth.Sign(jwtSecret, claims); err != nil {
			return nil, err
		}
		if rank < sweptUsers {
			assigned.Depth = audit.Commits
		} else if rank < stepped {
			assigned.Depth = audit.Steps
		}
		for len(shares[worker]) == rooms[worker] {
			worker = (worker + 1) % len(rooms)
		}
		assigned.Node = worker + len(shares[worker])
		shares[worker] = append(shares[worker], assigned)
		worker = (worker + 1) % len(rooms)
	}
	return shares, nil
}
