package demo

import (
	"testing"

	"github.com/fanlight/fanlight/internal/lab/jstest"
	"github.com/fanlight/fanlight/internal/lab/testkit"
)

func TestEmbeddedClientIsCurrent(t *testing.T) {
	jstest.Build(t)
	embedded, err := static.ReadFile("static/fanlight.js")
	testkit.Check(t, err)
	if jstest.Run(t, "npm", "run", "--silent", "bundle") != string(embedded) {
		t.Error("static/fanlight.js is not built from today's clients/js: run go generate ./internal/lab/demo")
	}
}
