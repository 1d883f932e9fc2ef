package browsertest

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/fanlight/fanlight/internal/lab/testkit"
)

func TestAPageIsDrivenAndItsFaultsAreNoted(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Security-Policy", "img-src 'none'")
		fmt.Fprint(w, `<!doctype html><p id=out>none</p><input id=box><button onclick="out.innerText = box.value">go</button>
			<select onchange="out.innerText = this.value"><option>a<option>b</select>`)
	}))
	defer server.Close()
	page := Open(t, server.URL)
	page.Type("input", "typed")
	page.Click("button")
	page.WaitText("#out", "typed")
	page.Select("select", "b")
	page.WaitNoText("#out", "typed")

	page.Eval(`console.error("one"); setTimeout(() => { throw new Error("two") }); new Image().src = "/three"; 0`, nil)
	noted := func() int {
		page.mu.Lock()
		defer page.mu.Unlock()
		return len(page.problems)
	}
	testkit.Eventually(t, "three faults", func() bool { return noted() >= 3 })
	shown := page.Text("#out")
	page.Navigate("about:blank")
	page.mu.Lock()
	defer page.mu.Unlock()
	page.problems = nil
	if shown != "b" {
		t.Errorf("the page shows %q, want b", shown)
	}
}
