package docs

import (
	"regexp"
	"strings"
	"testing"
)

// The commands that fanlight dev prints are samples too.
func TestTheAdviceOfDev(t *testing.T) {
	t.Parallel()
	for name, flags := range map[string]func(*testing.T) string{
		"stand-in":   func(*testing.T) string { return "" },
		"PostgreSQL": func(t *testing.T) string { return "--db '" + barePostgres(t).URL() + "'" },
	} {
		t.Run(name, func(t *testing.T) {
			requirePrograms(t, "psql")
			flags, sh := flags(t), newShell(t)
			dev := sh.Start("fanlight dev --empty --port 0 " + flags)
			advice := func(heading string) string {
				_, command, _ := strings.Cut(printed(t, dev, heading+`.*:\n\n.+\n`), "\n\n")
				return command
			}
			sh.Run(advice("Make a table"))
			// A node may not have seen the table yet, and watch ends at an error.
			watch := "until " + strings.TrimSpace(advice("Watch it")) + "; do sleep 0.1; done"
			first := newShell(t).Start(watch)
			first.WaitOutput("0 rows")
			sh.Run(advice("Write to it"))
			first.WaitOutput("(1 row")

			token := strings.TrimSpace(sh.Run(advice("Sign a token")))
			second := newShell(t).Start(regexp.MustCompile(`--token \S+`).ReplaceAllString(watch, "--token "+token))
			second.WaitOutput("(1 row")
			if a, b := first.Output(), second.Output(); !strings.Contains(a, "Hello") || !strings.Contains(b, "Private") {
				t.Errorf("user 10 saw\n%s\nand user 11\n%s", a, b)
			}
		})
	}
}
