package main

import (
	"bytes"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"
)

func TestListsAreTrimmed(t *testing.T) {
	for _, c := range []struct{ args, want []string }{
		{[]string{"check", "--db", "postgres://h", "--roles", "anon, authenticated,\r"}, []string{"anon", "authenticated"}},
		{[]string{"setup", "--leave-out", " "}, []string{}},
		{[]string{"watch", "--token", "t", "SELECT 1", "--url", "ws://a , ws://b"}, []string{"ws://a", "ws://b"}},
	} {
		parsed, err := newParser(t.Context()).Parse(c.args)
		if err != nil {
			t.Fatal(err)
		}
		var got []string
		for _, flag := range parsed.Flags() {
			if "--"+flag.Name == c.args[len(c.args)-2] {
				got = flag.Target.Interface().([]string)
			}
		}
		if got == nil || !slices.Equal(got, c.want) {
			t.Errorf("%q gave %#v", c.args, got)
		}
	}
}

func TestNoRepeatedFlagIsDropped(t *testing.T) {
	for args, want := range map[string]string{
		"node --jwks-url=a --jwks-url=b":                 "--jwks-url is given twice, and takes one value: list further issuers",
		"revoke --claim a=1 --claim b=2":                 "--claim is given twice",
		"token --jwt-secret=s --claim a=1 --claim a=2":   "--claim is given twice for one name",
		"token --jwt-secret=s --claim a=1 --claim b=2":   "",
		"setup --leave-out a --leave-out b":              "",
		"status --json --json":                           "",
		"bench --duration 3s --duration 5s --workload .": "",
	} {
		_, err := newParser(t.Context()).Parse(strings.Fields(args))
		if (err == nil) != (want == "") || err != nil && !strings.Contains(err.Error(), want) {
			t.Errorf("%s gave %v, want %q", args, err, want)
		}
	}
}

func TestTheWarningSaysWhichOfTwoValuesCounts(t *testing.T) {
	var log bytes.Buffer
	defer slog.SetDefault(slog.Default())
	slog.SetDefault(slog.New(slog.NewTextHandler(&log, nil)))
	first := t.TempDir()
	parsed, err := newParser(t.Context()).Parse([]string{"bench", "--workload", first, "--workload", ".", "--duration", "3s", "--duration", "5s"})
	if err != nil {
		t.Fatal(err)
	}
	values := map[string]any{}
	for _, flag := range parsed.Flags() {
		values[flag.Name] = flag.Target.Interface()
	}
	if values["workload"] != first || values["duration"] != 5*time.Second ||
		!strings.Contains(log.String(), `first counts" flag=workload`) || !strings.Contains(log.String(), `last counts" flag=duration`) {
		t.Errorf("%v and %v count, and the log has:\n%s", values["workload"], values["duration"], &log)
	}
}

func TestASecondParameterGetsNoWarning(t *testing.T) {
	var log bytes.Buffer
	defer slog.SetDefault(slog.Default())
	slog.SetDefault(slog.New(slog.NewTextHandler(&log, nil)))
	if _, err := newParser(t.Context()).Parse([]string{"watch", "--url=ws://a", "--token=t", "--param=1", "--param=2", "SELECT $1, $2"}); err != nil || log.Len() > 0 {
		t.Errorf("got %v, and the log has:\n%s", err, &log)
	}
}

func TestTheFileOfIssuersIsStrict(t *testing.T) {
	if got, err := parseIssuers(strings.NewReader(`[{"roles":"anon, staff"}]`), false); err != nil || !slices.Equal(got[0].Roles, []string{"anon", "staff"}) {
		t.Errorf("a list with a comma gave %v, %v", got, err)
	}
	for text, want := range map[string]string{
		`[{"jwt-issuer":"a","jwt-audience":"x","roles":["r"],"sub-prefix":""}]`: "",
		`[{"jwt-issuer":"a"}]`:                            "needs a sub-prefix",
		`[{"audience":"a"}]`:                              `"audience"`,
		`[{"jwt-issuer":"a","jwt-issuer":"b"}]`:           "duplicate",
		`[{"jwt-secret":"short","sub-prefix":"a"}]`:       "short enough to guess",
		`[{"jwt-issuer":"a","roles":[],"sub-prefix":""}]`: "must name a role",
		`[]`: "no issuer",
	} {
		_, err := parseIssuers(strings.NewReader(text), true)
		if (err == nil) != (want == "") || err != nil && !strings.Contains(err.Error(), want) {
			t.Errorf("%s gave %v, want %q", text, err, want)
		}
	}
}
