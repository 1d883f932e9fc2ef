package main

import (
	"slices"
	"strings"
	"testing"
)

func TestCommandsShareAVariableOnlyIfTheyMeanTheSame(t *testing.T) {
	shared := map[string][]string{
		"FANLIGHT_ACCEPT":          {"setup", "check", "types", "explain"},
		"FANLIGHT_ADMIN":           {"node", "status", "inspect", "revoke", "follow"},
		"FANLIGHT_ADMIN_PASSWORD":  {"node", "status", "inspect", "revoke", "follow", "explain"},
		"FANLIGHT_CA":              {"watch", "status", "inspect", "revoke", "follow", "explain", "bench"},
		"FANLIGHT_CLAIM":           {"token", "explain"},
		"FANLIGHT_CLAIMS":          {"token", "explain"},
		"FANLIGHT_DB":              {"node", "check", "types", "explain"},
		"FANLIGHT_ENGINE_PASSWORD": {"setup", "primary"},
		"FANLIGHT_JSON":            {"dev", "watch", "status", "inspect", "revoke", "check", "explain", "bench"},
		"FANLIGHT_JWT_SECRET":      {"token", "node", "bench"},
		"FANLIGHT_MAX_SQL_BYTES":   {"node", "check", "types", "explain"},
		"FANLIGHT_NODES":           {"dev", "bench"},
		"FANLIGHT_PARAM":           {"watch", "explain"},
		"FANLIGHT_ROLE":            {"token", "check", "types", "explain"},
		"FANLIGHT_ROLES":           {"node", "check"},
		"FANLIGHT_FIXED_SETTING":   {"setup", "check", "types", "explain"},
		"FANLIGHT_SETTING":         {"setup", "check", "types", "explain"},
		"FANLIGHT_SUB":             {"token", "inspect", "explain"},
		"FANLIGHT_ISSUER":          {"inspect", "revoke"},
		"FANLIGHT_TOKEN":           {"watch", "explain"},
		"FANLIGHT_WORKER_SECRET":   {"bench", "bench-worker"},
	}
	readers := map[string][]string{}
	for _, command := range newParser(t.Context()).Model.Children {
		if !strings.Contains(command.Detail, "fanlight "+command.Name) {
			t.Errorf("the help of %s has no example", command.Name)
		}
		for _, flag := range command.Flags {
			if len(flag.Envs) != 1 || !strings.HasPrefix(flag.Envs[0], "FANLIGHT_") {
				t.Fatalf("%s --%s has the variables %q", command.Name, flag.Name, flag.Envs)
			}
			readers[flag.Envs[0]] = append(readers[flag.Envs[0]], command.Name)
		}
	}
	for variable, commands := range readers {
		if len(commands) > 1 && !slices.Equal(commands, shared[variable]) {
			t.Errorf("%s is read by %q", variable, commands)
		}
	}
}

func TestBadFlagsAreRefusedByName(t *testing.T) {
	secret := strings.Repeat("s", minSecretBytes)
	node := []string{"node", "--db=x", "--dir=x", "--jwt-secret=" + secret, "--cluster-secret=" + secret, "--origins=https://a.example:8443"}
	for _, test := range []struct{ command, flags []string }{
		{node, []string{
			"--history=0s", "--max-query-time=-1s", "--max-log-mib=0", "--max-sql-bytes=0", "--max-subscriptions=-1", "--max-result-rows=0",
			"--max-result-mib=9000000000000000", "--max-user-mib=0", "--max-windows-mib=0", "--max-examined-rows=0", "--jwt-secret=short", "--previous-jwt-secret=short",
			"--cluster-secret=short", "--alternate-cluster-secret=short", "--max-user-connections=0", "--max-user-subscriptions=0",
			"--drain-time=0s", "--admin-tls", "--log-format=xml", "--log-level=loud", "--roles=", "--otlp-endpoint=collector:4318", "--trace-ratio=2", "--jwks-max-age=10s", "--issuers=absent.json", "--origins=a.example", "--origins=https://a.example/",
		}},
		{[]string{"primary", "--dir=x", "--password=x"}, []string{"--history=0s", "--max-slot-mib=0"}},
		{[]string{"bench", "--workload=."}, []string{"--duration=0s", "--node-cores=-1", "--url=ws://a", "--worker-listen=:1"}},
	} {
		if _, err := newParser(t.Context()).Parse(test.command); err != nil {
			t.Fatalf("%q: %v", test.command, err)
		}
		for _, flag := range test.flags {
			name, _, _ := strings.Cut(flag, "=")
			others := slices.DeleteFunc(slices.Clone(test.command), func(given string) bool { return strings.HasPrefix(given, name+"=") })
			if _, err := newParser(t.Context()).Parse(append(others, flag)); err == nil || !strings.Contains(err.Error(), name) {
				t.Errorf("%s %s: got the error %v", test.command[0], flag, err)
			}
		}
	}
}
