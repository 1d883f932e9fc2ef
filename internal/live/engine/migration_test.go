package engine

import (
	"fmt"
	"testing"
	"time"

	"github.com/fanlight/fanlight/internal/live/delivery"
)

// BenchmarkUnrelatedMigration times a migration that none of 30,000 subscriptions depends on, and a
// commit after it, until its user has the step and all users are on their shards.
func BenchmarkUnrelatedMigration(b *testing.B) {
	const users, each = 10_000, 3
	var others []string
	for i := range 200 {
		others = append(others, fmt.Sprintf(`CREATE TABLE other%d (id int PRIMARY KEY, a text, b text)`, i))
	}
	h := newNotes(b, time.Hour, others...)
	var c *client
	for sub := range users {
		c = h.connect(user(sub))
		for i := range each {
			c.request(delivery.Subscription{SQL: fmt.Sprintf(`SELECT id + %d FROM notes`, i)})
		}
	}
	h.eventually("all have started", func() bool { return h.windows() == users*each && h.allAttached(users)() })
	for i := 0; b.Loop(); i++ {
		b.StopTimer()
		commits := append(h.db.Exec(fmt.Sprintf(`ALTER TABLE numbers ADD c%d int`, i)), h.db.Exec(fmt.Sprintf(`INSERT INTO notes VALUES (%d, %d)`, i+2, users-1))...)
		b.StartTimer()
		h.engine.Advance(commits)
		h.eventually("the step comes", func() bool { return len(c.eventsOf(1)) == i+2 && h.allAttached(users)() })
	}
}
