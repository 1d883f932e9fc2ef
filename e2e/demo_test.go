package e2e

import (
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/fanlight/fanlight/internal/lab/browsertest"
	"github.com/fanlight/fanlight/internal/lab/pgtest"
)

// demoPage is the demo in a browser.
type demoPage struct {
	*browsertest.Page
	t  *testing.T
	db string
}

func (p demoPage) waitLive() {
	p.t.Helper()
	p.WaitText("#dispatcher .state", "Live")
	p.WaitText("#technician .state", "Live")
}

// settle waits until both users have seen every commit so far.
func (p demoPage) settle() {
	p.t.Helper()
	at := position(p.t, p.db)
	for _, pane := range []string{"#dispatcher", "#technician"} {
		eventually(p.t, func() error {
			_, rest, _ := strings.Cut(p.Text(pane+" footer"), " at ")
			var high, low uint64
			_, _ = fmt.Sscanf(rest, "%X/%X", &high, &low)
			if high<<32|low < uint64(at) {
				return fmt.Errorf("%s is at %q, before %s", pane, rest, at)
			}
			return nil
		})
	}
}

// count reads a number from the dispatcher's footer.
func (p demoPage) count(name string) int {
	p.t.Helper()
	words := strings.Fields(p.Text("#dispatcher footer"))
	n, err := strconv.Atoi(words[slices.Index(words, name)+1])
	check(p.t, err)
	return n
}

// addJob commits an electrical job, which suits technician 1.
func (p demoPage) addJob(region int, title string, confidential bool) {
	p.t.Helper()
	pgtest.Exec(p.t, p.db, fmt.Sprintf(`INSERT INTO jobs (region_id, customer_id, skill, priority, confidential, title, price, due_at)
		VALUES (%d, %d, 'electrical', 1, %t, '%s', 120.50, now() + interval '3 hours')`, region, (region-1)*800+5, confidential, title))
}

// shows checks in which of the page's lists a job is.
func (p demoPage) shows(title string, want ...string) {
	p.t.Helper()
	p.settle()
	var got []string
	for _, list := range []string{"#board", "#mine", "#feed"} {
		if strings.Contains(p.Text(list), title) {
			got = append(got, list)
		}
	}
	if !slices.Equal(got, want) {
		p.t.Fatalf("%q is in %v, want %v", title, got, want)
	}
}

func (p demoPage) signIn(dispatcher, technician string) {
	p.t.Helper()
	p.Select("#dispatcher select", dispatcher)
	p.Select("#technician select", technician)
	p.waitLive()
}

// rowSettles is how long a row must have had its place to be clicked.
const rowSettles = time.Second

// aim clicks as a visitor does who has looked at the page.
func (p demoPage) aim(button string) {
	p.t.Helper()
	p.WaitFor(fmt.Sprintf("document.querySelector(%q)", button))
	p.Eval("notice.click()", nil) // It may cover the button.
	time.Sleep(rowSettles)
	p.Eval(fmt.Sprintf(`document.querySelector(%q).dispatchEvent(new PointerEvent("pointermove", { bubbles: true }))`, button), nil)
	p.Click(button)
}

// act clicks, and waits for the page to say what came of it. Meanwhile the page's clock does not run out on a write.
func (p demoPage) act(button, outcome string) {
	p.t.Helper()
	p.Eval("window.realTimeout = AbortSignal.timeout; AbortSignal.timeout = () => new AbortController().signal; 0", nil)
	p.aim(button)
	p.WaitText("#notice", outcome)
	p.Eval("AbortSignal.timeout = realTimeout; 0", nil)
	p.settle()
}

func TestDemoInABrowser(t *testing.T) {
	_, cluster := startDev(t)
	p := demoPage{browsertest.Open(t, cluster.Demo), t, cluster.DB}
	p.waitLive()
	p.WaitNoText("#dispatcher footer", "steps 0")
	p.act("#traffic", "Only you")

	t.Log("A change appears for the right user only.")
	const job, secret = "Fuse box <b>trips</b>", "Bank vault alarm"
	p.addJob(1, secret, true)
	p.addJob(1, job, false)
	p.shows(job, "#board", "#feed")
	p.shows(secret)
	p.aim("#board tr:first-child button") // This write must show within the page's real deadline.
	p.WaitText("#notice", "went to Technician 1")
	p.shows(job, "#mine")
	p.signIn("30", "2")
	p.shows(job)
	p.shows(secret, "#board")
	p.act("#board tr:has(.tag) button", "Technician 2 is not cleared")
	p.shows(secret, "#board")

	t.Log("A click does nothing on a row that slid under the pointer, and a double click acts once.")
	p.Eval(`board.dispatchEvent(new PointerEvent("pointermove"))`, nil)
	p.addJob(1, "Late arrival", false)
	p.shows("Late arrival", "#board")
	time.Sleep(rowSettles)
	p.Click("#board tr:first-child button")
	p.WaitText("#notice", "The list moved")
	p.WaitFor(`notice.textContent === ""`)
	p.Eval(`new MutationObserver((_, observer) => {
		observer.disconnect();
		board.dispatchEvent(new PointerEvent("pointermove"));
		board.querySelector("button").dispatchEvent(new MouseEvent("click", { detail: 1, bubbles: true }));
	}).observe(board, { childList: true })`, nil)
	p.addJob(1, "Later arrival", false)
	p.WaitText("#notice", "The list moved")
	p.shows("Later arrival", "#board")
	p.shows("Late arrival", "#board")
	time.Sleep(rowSettles)
	p.Eval(`board.querySelector("button").dispatchEvent(new MouseEvent("click", { detail: 2 }))`, nil)
	p.WaitFor(`notice.textContent === ""`)
	p.shows("Later arrival", "#board")
	p.signIn("460", "1")
	p.addJob(2, "Elsewhere", false)
	p.shows("Elsewhere", "#board")
	p.act("#board tr:first-child button", "Technician 1 has no access to region 2")
	p.shows("Elsewhere", "#board")
	p.shows(secret)
	p.act("#mine li:first-child button", "started")
	p.act("#mine li:first-child button", "finished")
	p.shows(job)

	t.Log("Revoked rows vanish.")
	p.signIn("10", "1")
	p.addJob(1, "Sparking meter", false)
	p.act("#dispatcher .access", "Dispatcher 10 lost access")
	p.shows("Sparking meter", "#feed")
	p.act("#technician .access", "Technician 1 lost access")
	if left := p.Text("#board") + p.Text("#feed"); left != "" || strings.Contains(p.Text("#mine"), "Road") {
		t.Fatalf("without access the page shows %q and %q", left, p.Text("#mine"))
	}
	p.act("#create", "Dispatcher 10 has no access to region 1")
	p.Screenshot("demo-revoked")
	p.act("#dispatcher .access", "Dispatcher 10 regained")
	p.act("#technician .access", "Technician 1 regained")
	p.shows("Sparking meter", "#board", "#feed")

	t.Log("The bulk change is one step.")
	steps, due := p.count("steps"), p.Texts("#board .due")
	p.act("#bulk", "One transaction moved")
	if got := p.count("steps") - steps; got != 1 || slices.Equal(due, p.Texts("#board .due")) {
		t.Fatalf("it took %d steps, and %v became %v", got, due, p.Texts("#board .due"))
	}

	t.Log("A stopped node loses nothing.")
	node, _, _ := strings.Cut(p.Text("#dispatcher footer"), " ")
	steps = p.count("steps")
	index := slices.Index(p.Texts("#nodes a"), node)
	chip := fmt.Sprintf("#nodes li:nth-child(%d)", index+1)
	p.Type(chip+" button", "\r")
	eventually(t, cluster.Nodes[index].gone)
	missed := []string{"Outage one", "Outage two", "Outage three"}
	for _, title := range missed {
		p.addJob(1, title, false)
	}
	for _, title := range missed {
		p.shows(title, "#board", "#feed")
	}
	if status := p.Text("#dispatcher footer"); strings.HasPrefix(status, node) || p.count("steps") != steps+len(missed) || p.count("resets") > 0 {
		t.Fatalf("after %d steps, the end of %s and %d commits, the dispatcher has %q", steps, node, len(missed), status)
	}
	p.WaitText(chip, "stopped")
	p.Click(chip + " button:focus")
	p.WaitText(chip, "ready")
	p.act("#create", "new electrical job in region 1")
	p.Dark()
	p.Resize(320, 800)
	p.WaitFor("document.documentElement.scrollWidth <= 320")
	p.Screenshot("demo-phone")

	t.Log("A stale page claims no success, and repeats no step of a job.")
	p.Resize(1280, 900)
	p.act("#feed li:first-child button", "went to Technician 1")
	for i := range cluster.Nodes {
		p.Eval(fmt.Sprintf(`fetch("api/node", { method: "POST", body: '{"node": %d}' })`, i), nil)
		eventually(t, cluster.Nodes[i].gone)
	}
	for _, c := range [][2]string{{"#mine li:first-child button", "is no longer assigned"}, {"#board tr:first-child button", "already taken"}} {
		p.aim(c[0])
		p.WaitText("#notice", "this page is stale")
		p.aim(c[0])
		p.WaitText("#notice", c[1])
	}
	p.Click("#bulk")
	p.WaitText("#notice", "this page is stale")
}

// TestDemoScreenshot makes the README's picture, if FANLIGHT_TEST_SCREENSHOTS names a directory.
func TestDemoScreenshot(t *testing.T) {
	_, cluster := startDev(t)
	p := demoPage{browsertest.Open(t, cluster.Demo), t, cluster.DB}
	p.waitLive()
	p.act("#traffic", "Only you")
	for _, title := range []string{"Sparking socket", "No power upstairs", "Fuse box trips"} {
		p.addJob(1, title, false)
	}
	p.WaitText("#board", "Fuse box trips")
	p.WaitFor(`!document.querySelector(".changed")`)
	p.aim("#board tr:first-child button")
	p.WaitText("#notice", "went to")
	p.WaitText("#log", "my jobs")
	p.Screenshot("demo")
}

func TestDemoServesOnlyItsOwnPage(t *testing.T) {
	_, cluster := startDev(t, "--nodes", "1")
	call := func(method, action, body string, header http.Header) (int, string) {
		request, err := http.NewRequestWithContext(t.Context(), method, cluster.Demo+"/api/"+action, strings.NewReader(body))
		check(t, err)
		request.Header, request.Host = header, header.Get("Host")
		response, err := http.DefaultClient.Do(request)
		check(t, err)
		defer response.Body.Close()
		answer, err := io.ReadAll(response.Body)
		check(t, err)
		return response.StatusCode, string(answer)
	}
	own := http.Header{"Origin": {cluster.Demo}, "Sec-Fetch-Site": {"same-origin"}}
	for _, action := range []string{"token", "access", "bulk", "node", "state"} {
		for name, header := range map[string]http.Header{
			"another site":     {"Origin": {"https://app.example"}, "Sec-Fetch-Site": {"cross-site"}},
			"another port":     {"Origin": {"http://127.0.0.1:5173"}, "Sec-Fetch-Site": {"same-site"}},
			"an old browser":   {"Origin": {"https://app.example"}},
			"a repointed name": {"Host": {"app.example"}, "Origin": {"http://app.example"}, "Sec-Fetch-Site": {"same-origin"}},
		} {
			if status, _ := call(http.MethodPost, action, `{"user": 10}`, header); status != http.StatusForbidden {
				t.Errorf("%s from %s: status %d", action, name, status)
			}
		}
		if status, _ := call(http.MethodGet, action, `{"user": 10}`, own); status != http.StatusNotFound {
			t.Errorf("GET %s: status %d", action, status)
		}
	}
	check(t, cluster.Nodes[0].ready())

	for _, c := range []struct{ action, body, want string }{
		{"token", `{"user": 10}`, "200 \"ey"},
		{"token", `{"user": 11}`, "400 the demo has no user 11"},
		{"node", `{"node": 1}`, "400 there is no node 1"},
		{"assign", `{"user": 1, "job": "1 OR true"}`, "400 the request is not valid"},
	} {
		if status, answer := call(http.MethodPost, c.action, c.body, own); !strings.HasPrefix(fmt.Sprint(status, " ", answer), c.want) {
			t.Errorf("%s %s: got %d %q, want %q", c.action, c.body, status, answer, c.want)
		}
	}
}
