package e2e

import (
	"fmt"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/base/wait"
	"github.com/fanlight/fanlight/internal/lab/browsertest"
	"github.com/fanlight/fanlight/internal/lab/local"
	"github.com/fanlight/fanlight/internal/lab/pgtest"
	"github.com/fanlight/fanlight/internal/lab/testkit"
)

// quietDemo is the demo on one node, where only the test changes anything.
func quietDemo(t *testing.T, flags ...string) (demoPage, devLine) {
	_, cluster := startDev(t, append(flags, "--nodes", "1")...)
	p := demoPage{browsertest.Open(t, cluster.Demo), t, cluster.DB}
	p.waitLive()
	p.act("#traffic", "Only you")
	pgtest.Exec(t, p.db, "UPDATE region_members SET active = true WHERE NOT active; DELETE FROM jobs WHERE assignee_id = 1")
	p.signIn("30", "1")
	for _, title := range []string{"Fuse box trips", "Doorbell", "Smoke alarm"} {
		p.addJob(1, title, false)
	}
	p.settle()
	return p, cluster
}

// stays checks that an action leaves an element where it was.
func (p demoPage) stays(selector string, action func()) {
	p.t.Helper()
	var before, after string
	place := fmt.Sprintf("(({ x, y, width }) => `${x} ${y} ${width}`)(document.querySelector(%q).getBoundingClientRect())", selector)
	p.Eval(fmt.Sprintf(`document.querySelector(%q).scrollIntoView({ block: "center" }); %s`, selector, place), &before)
	action()
	if p.Eval(place, &after); after != before {
		p.t.Errorf("%s moved from %s to %s", selector, before, after)
	}
}

func TestDemoKeepsItsControlsInPlaceAndInView(t *testing.T) {
	p, _ := quietDemo(t)

	t.Log("The focus stays in a list, and never passes to another job's button.")
	p.Type("#board tr:first-child button", "\r")
	p.WaitText("#mine", "Smoke alarm")
	p.WaitFor("document.activeElement === board.firstChild")
	p.Type("#mine li:first-child button", "\r")
	p.WaitText("#mine li:first-child button:focus", "Finish")

	t.Log("Nothing is cut off at any width.")
	p.addJob(1, "Bank vault alarm keeps ringing", true)
	p.settle()
	for _, width := range []int64{1240, 1180, 1101, 1024, 940, 900, 861, 860, 360, 320, 390} {
		p.Resize(width, 600)
		p.WaitFor(fmt.Sprintf(`innerWidth === %d && document.querySelector("#board .due").clientWidth > 0 &&
			[...document.querySelectorAll("html, .pane, .screen, td, .title, #totals, #totals div, .cards small")].every((e) => e.scrollWidth <= e.clientWidth)`, width))
		p.Screenshot(fmt.Sprint("demo-", width))
	}

	t.Log("A notice is in view, and moves nothing.")
	p.stays("#board tr", func() { p.act("#board tr:first-child button", "is not cleared") })
	p.WaitFor(`notice.getBoundingClientRect().top > 0 && notice.getBoundingClientRect().bottom < innerHeight`)

	t.Log("Access is restored where it was revoked, and no job moves that button.")
	for _, button := range []string{"#dispatcher .access", "#technician .access"} {
		p.stays(button, func() { p.act(button, "lost") })
		p.act(button, "regained")
	}
	p.Resize(1280, 900)
	p.stays("#technician .access", func() {
		pgtest.Exec(t, p.db, "UPDATE jobs SET status = 'assigned', assignee_id = 1 WHERE title = 'Doorbell'")
		p.settle()
	})

	t.Log("A click does nothing on a control that another list has pushed.")
	p.Resize(390, 600)
	for _, c := range [][3]string{{"mine", "#feed button", "title = 'Smoke alarm'"}, {"board", "#technician .access", "status = 'open'"}} {
		p.Eval(fmt.Sprintf(`notice.click(); scrollTo(0, 0); new MutationObserver((_, observer) => {
			observer.disconnect();
			document.querySelector(%q).dispatchEvent(new MouseEvent("click", { detail: 1, bubbles: true }));
		}).observe(%s, { childList: true })`, c[1], c[0]), nil)
		pgtest.Exec(t, p.db, "DELETE FROM jobs WHERE region_id = 1 AND "+c[2])
		p.WaitText("#notice", "The list moved")
	}
}

func TestDemoOnPostgreSQLSaysWhyItWaits(t *testing.T) {
	p, cluster := quietDemo(t, "--db", pgtest.Start(t).NewDatabase(t))
	p.WaitText("#nodes", "reader")
	p.WaitText(fmt.Sprintf("#nodes a[href=%q]", cluster.Nodes[0].Admin), clusterStatus(t, &local.Node{Admin: cluster.Nodes[0].Admin}).Asked)
	p.Navigate(cluster.Demo)
	p.WaitText("#dispatcher option:checked", "Dispatcher 30")
	p.waitLive()

	t.Log("A write that waits says so until it ends, whatever other notice comes and goes.")
	holder := pgtest.Connect(t, p.db)
	_, err := holder.Exec(t.Context(), "BEGIN; SELECT FROM jobs WHERE title = 'Smoke alarm' FOR UPDATE")
	check(t, err)
	p.aim("#board tr:first-child button")
	p.WaitText("#waiting", "has not answered yet")
	p.act("#board tr:nth-child(2) button", "“Doorbell” went to")
	p.WaitFor(`notice.textContent === "" && waiting.textContent !== ""`)
	check(t, holder.Close(t.Context()))
	p.WaitText("#mine", "Smoke alarm")
	p.WaitFor(`waiting.textContent === ""`)

	t.Log("A browser that is offline does not call the nodes stopped.")
	p.Eval(`Object.defineProperty(navigator, "onLine", { value: false }); window.fetch = () => Promise.reject(new TypeError()); 0`, nil)
	p.WaitText("#trouble", "offline")
	p.WaitText("#nodes", "unknown")
}

func TestDemoNamesTheNodeWithTheLongerLog(t *testing.T) {
	_, cluster := startDev(t, "--nodes", "2")
	p := demoPage{browsertest.Open(t, cluster.Demo), t, cluster.DB}
	p.waitLive()
	const first, second = "#nodes li:first-child", "#nodes li:last-child"
	names := p.Texts("#nodes a")
	p.Type(first+" button", "\r") // A chip moves whenever its neighbour's text changes, so a click could miss.
	p.WaitText(first, "stopped")
	missed := position(t, p.db)
	conn := pgtest.Connect(t, p.db)
	testkit.Eventually(t, "the slot has passed the first node's log", func() bool {
		var text string
		check(t, conn.QueryRow(t.Context(), "SELECT confirmed_flush_lsn::text FROM pg_replication_slots").Scan(&text))
		confirmed, err := lsn.Parse(text)
		check(t, err)
		return confirmed > missed
	})
	p.Type(second+" button", "\r")
	p.WaitText("#trouble", "All nodes are stopped")
	p.Type(first+" button", "\r")
	p.WaitText("#trouble", fmt.Sprintf("%s waits for a node with a longer log. Start %s.", names[0], names[1]))
	p.Screenshot("demo-waiting")
	p.Type(second+" button", "\r")
	p.waitLive()
	p.WaitFor(`trouble.textContent === ""`)
}

func TestDemoHoldsRowsUnderAMouseAndSaysWhatIsDown(t *testing.T) {
	p, cluster := quietDemo(t)

	t.Log("Rows keep their places under a mouse, and a press is for the row that was picked.")
	var at [2]float64
	p.Eval(`(({ x, y }) => [x + 5, y + 5])(board.querySelector("button").getBoundingClientRect())`, &at)
	browsertest.Run(p.Page, chromedp.MouseEvent("mouseMoved", at[0], at[1]))
	p.WaitFor(`board.classList.contains("held")`)
	p.addJob(1, "Newcomer", false)
	pgtest.Exec(t, p.db, "DELETE FROM jobs WHERE title = 'Doorbell'")
	p.WaitText("#board .left", "Doorbell")
	p.shows("Newcomer", "#feed")
	p.WaitFor(`held.checkVisibility()`)
	time.Sleep(rowSettles)
	p.Click("#board tr:first-child button")
	p.WaitText("#mine", "Smoke alarm")
	browsertest.Run(p.Page, chromedp.MouseEvent("mouseMoved", 1, 1))
	p.WaitText("#board", "Newcomer")
	p.shows("Newcomer", "#board", "#feed")
	p.shows("Doorbell")
	p.WaitFor(`!held.checkVisibility()`)

	t.Log("A page that gets no state says so, and tries again.")
	p.Eval(`sessionStorage.setItem("failing", "yes")`, nil)
	p.BeforeLoad(`const real = fetch; window.fetch = (...args) => (sessionStorage.getItem("failing") ? Promise.reject(new TypeError()) : real(...args))`)
	p.Navigate(cluster.Demo)
	p.WaitText("#trouble", "does not answer. Trying again")
	p.Eval(`sessionStorage.removeItem("failing")`, nil)
	p.waitLive()

	t.Log("A database that hangs or is down is named.")
	check(t, syscall.Kill(cluster.Primary.PID, syscall.SIGSTOP))
	p.Navigate(cluster.Demo)
	p.WaitText("#trouble", "cannot use the database")
	check(t, syscall.Kill(cluster.Primary.PID, syscall.SIGCONT))
	p.waitLive()

	t.Log("With all nodes stopped the buttons have labels, and a node whose port is taken says so.")
	p.Type("#nodes button", "\r")
	p.WaitText("#nodes", "stopped")
	p.Navigate(cluster.Demo)
	p.WaitText("#trouble", "All nodes are stopped")
	p.WaitFor(`[...document.querySelectorAll("button")].every((button) => button.innerText !== "")`)
	taken, err := wait.Listen(strings.TrimPrefix(cluster.Nodes[0].URL, "ws://"))
	check(t, err)
	defer taken.Close()
	p.Type("#nodes button", "\r")
	p.WaitText("#notice", "cannot start, because another program has "+taken.Addr().String())
	check(t, syscall.Kill(cluster.Primary.PID, syscall.SIGKILL))
	p.Type("#bulk", "\r")
	p.WaitText("#notice", "The database cannot be reached.")

	t.Log("A click that gets no answer says so, and leaves its box as it was.")
	p.Eval(`sessionStorage.setItem("failing", "yes"); traffic.click()`, nil)
	p.WaitText("#notice", "fanlight dev does not answer.")
	p.WaitFor(`!traffic.checked`)
}
