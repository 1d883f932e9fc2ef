package fence

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/fanlight/fanlight/internal/lab/pgtest"
)

// Rows of other roles' settings are rolled back, stay uncommitted, and are cleared. Then the auditor's comes and goes between two ticks.
func TestNoOtherDeadRowHidesOneFromTicks(t *testing.T) {
	r := parallelRig(t)
	others := []string{"staff", "barred", "auditor"}
	sessions := map[string]func(string){}
	for _, role := range others {
		conn := pgtest.Connect(t, r.url)
		sessions[role] = func(sql string) {
			_, err := conn.Exec(t.Context(), strings.ReplaceAll(sql, "WHO", role))
			check(t, err)
		}
	}
	for seed := range uint64(12) {
		random, open, story := rand.New(rand.NewPCG(seed, 0)), map[string]bool{}, ""
		r.letGo()
		r.findings()
		for range 1 + random.IntN(4) {
			role := others[random.IntN(len(others))]
			choices := []string{"BEGIN; SAVEPOINT s; ALTER ROLE WHO SET app.x = 1", "BEGIN; ALTER ROLE WHO SET app.x = 1; ROLLBACK"}
			if open[role] {
				choices = []string{"ROLLBACK", "ROLLBACK TO s; COMMIT"}
			}
			choice, ticks := random.IntN(5)/4, random.IntN(4)
			sessions[role](choices[choice])
			open[role], story = !open[role] && choice == 0, story+fmt.Sprintf("%s: %s, %d ticks\n", role, choices[choice], ticks)
			for range ticks {
				r.findings()
			}
		}
		for _, role := range others[:2] {
			if open[role] && random.IntN(2) == 0 {
				r.settle()
				sessions[role]("ROLLBACK")
				r.findings()
				open[role], story = false, story+role+": ROLLBACK, 1 tick\n"
			}
		}
		if open["auditor"] {
			sessions["auditor"]("COMMIT")
		} else {
			r.exec("ALTER ROLE auditor SET app.x = 1")
		}
		r.exec("ALTER ROLE auditor RESET ALL")
		if got := r.findings(); !strings.Contains(got, "@auditor") {
			t.Errorf("seed %d: found %q after\n%s", seed, got, story)
		}
		for _, role := range others[:2] {
			if open[role] {
				sessions[role]("ROLLBACK")
			}
		}
	}
}
