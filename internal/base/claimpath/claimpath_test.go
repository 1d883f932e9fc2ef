package claimpath

import (
	"encoding/json"
	"fmt"
	"testing"

	"github.com/fanlight/fanlight/internal/lab/testkit"
)

func TestAPathIsFollowedOrRefused(t *testing.T) {
	var claims any
	testkit.Check(t, json.Unmarshal([]byte(`{"a":{"b":{"c":1}},"https://x.example/app":{"org":2},"$odd":{"~/":3},"cognito:groups":4,"p.q":5,"p":{"q":6}}`), &claims))
	members := func(of any, key string) []any {
		if object, _ := of.(map[string]any); object[key] != nil {
			return []any{object[key]}
		}
		return nil
	}
	for text, want := range map[string]string{
		"a.b.c": "[1]", "/a/b/c": "[1]", "a/b/c": "[1]", "https://x.example/app.org": "[2]", "/https:~1~1x.example~1app/org": "[2]",
		"/$odd/~0~1": "[3]", "cognito:groups": "[4]", "p.q": "[5 6]", "/p.q": "[5]", "a.c": "[]",
		"": "", "/": "", ".a.b": "", "$.a.b": "", "a..b": "", "a.": "", "/a/": "", "/a~b": "", "a[b]": "", `a."b"`: "", "a->b": "", "{a,b}": "", "'a'": "", `p\.q`: "",
	} {
		var got string
		if path, err := Parse(text); err == nil {
			got = fmt.Sprint(Find(path, claims, members))
		}
		if got != want {
			t.Errorf("%q gives %q, want %q", text, got, want)
		}
	}
}
