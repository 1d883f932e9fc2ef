// Package browsertest drives pages in a real, headless Chromium from Go tests.
package browsertest

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/chromedp/cdproto/emulation"
	"github.com/chromedp/cdproto/log"
	"github.com/chromedp/cdproto/page"
	"github.com/chromedp/cdproto/runtime"
	"github.com/chromedp/chromedp"

	"github.com/fanlight/fanlight/internal/lab/testkit"
)

// patience is far more than any step needs on a busy machine.
const patience = 90 * time.Second

// Page is a tab of a browser that the test has started. Its methods end the test if they fail.
type Page struct {
	t      testing.TB
	ctx    context.Context
	stop   func()
	killed sync.Once

	mu       sync.Mutex
	problems []string
}

// Open starts a browser, which ends with the test, and loads a page. An uncaught exception, a call
// of console.error or a breach of the page's security policy fails the test. Without a browser the
// test is skipped, except in CI.
func Open(t testing.TB, url string) *Page {
	t.Helper()
	return start(t, url)
}

// OpenProfile is Open for a browser that keeps its data in a directory, and that can be killed.
func OpenProfile(t testing.TB, dir, url string) *Page {
	t.Helper()
	p := start(t, url, chromedp.UserDataDir(dir), chromedp.ModifyCmdFunc(func(cmd *exec.Cmd) {
		cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	}))
	t.Cleanup(p.Kill)
	return p
}

// Kill ends all processes of a browser from OpenProfile at once, as an empty battery would.
func (p *Page) Kill() {
	p.killed.Do(func() {
		group := -chromedp.FromContext(p.ctx).Browser.Process().Pid
		testkit.Check(p.t, syscall.Kill(group, syscall.SIGKILL))
		p.stop()
	})
}

// NewTab loads a page in another tab of the same browser.
func (p *Page) NewTab(url string) *Page {
	p.t.Helper()
	return newTab(p.ctx, p.t, url, func() {})
}

func start(t testing.TB, url string, more ...chromedp.ExecAllocatorOption) *Page {
	t.Helper()
	options := append(slices.Clone(chromedp.DefaultExecAllocatorOptions[:]),
		chromedp.ExecPath(find(t)), chromedp.WindowSize(1280, 900), chromedp.WSURLReadTimeout(patience),
		chromedp.Flag("disable-component-update", true), chromedp.Flag("disable-quic", true), chromedp.Flag("hide-scrollbars", true),
		// Tests serve on loopback, and the browser has no business with any other host.
		chromedp.Flag("host-resolver-rules", "MAP * ~NOTFOUND, EXCLUDE 127.0.0.1, EXCLUDE localhost"),
	)
	ctx, stopBrowser := chromedp.NewExecAllocator(context.Background(), append(options, more...)...)
	return newTab(ctx, t, url, stopBrowser, chromedp.WithErrorf(func(string, ...any) {}))
}

func newTab(ctx context.Context, t testing.TB, url string, stopBrowser func(), options ...chromedp.ContextOption) *Page {
	t.Helper()
	ctx, closeTab := chromedp.NewContext(ctx, options...)
	p := &Page{t: t, ctx: ctx, stop: sync.OnceFunc(func() { closeTab(); stopBrowser() })}
	t.Cleanup(func() {
		p.stop()
		p.mu.Lock()
		defer p.mu.Unlock()
		for _, problem := range p.problems {
			t.Error("in the browser:", problem)
		}
	})
	testkit.Check(t, chromedp.Listen(ctx, p.note)) // The browser lives as long as the context of its first use.
	p.Resize(1280, 900)
	p.Navigate(url)
	return p
}

func find(t testing.TB) string {
	t.Helper()
	for _, name := range []string{os.Getenv("FANLIGHT_TEST_BROWSER"), "chromium", "chromium-browser", "google-chrome"} {
		if path, err := exec.LookPath(name); err == nil {
			return path
		}
	}
	testkit.Lacks(t, "Chromium on the PATH, or its path in FANLIGHT_TEST_BROWSER")
	return ""
}

func (p *Page) note(event any) {
	p.mu.Lock()
	defer p.mu.Unlock()
	switch e := event.(type) {
	case *runtime.EventExceptionThrown:
		p.problems = append(p.problems, (&chromedp.ExceptionError{ExceptionDetails: e.ExceptionDetails}).Error())
	case *runtime.EventConsoleAPICalled:
		if e.Type == runtime.ConsoleAPICalledTypeError {
			words := []string{"console.error:"}
			for _, arg := range e.Args {
				words = append(words, string(arg.Value)+arg.Description)
			}
			p.problems = append(p.problems, strings.Join(words, " "))
		}
	case *log.EventEntryAdded:
		if e.Entry.Source == log.EntrySourceSecurity && e.Entry.Level == log.EntryLevelError {
			p.problems = append(p.problems, e.Entry.Text)
		}
	}
}

// Run performs any of chromedp's actions.
func Run[T any](p *Page, action chromedp.Action[T]) T {
	p.t.Helper()
	ctx, cancel := context.WithTimeout(p.ctx, patience)
	defer cancel()
	result, err := chromedp.Run(ctx, action)
	testkit.Check(p.t, err)
	return result
}

// Navigate loads a page.
func (p *Page) Navigate(url string) { p.t.Helper(); Run(p, chromedp.Navigate(url)) }

// BeforeLoad has JavaScript run first in each page that is loaded from now on.
func (p *Page) BeforeLoad(script string) {
	p.t.Helper()
	_, err := chromedp.Call(p.ctx, page.AddScriptToEvaluateOnNewDocument, page.AddScriptToEvaluateOnNewDocumentParams{Source: script})
	testkit.Check(p.t, err)
}

// Resize sets the size of the viewport.
func (p *Page) Resize(width, height int64) {
	p.t.Helper()
	Run(p, chromedp.EmulateViewport(width, height))
}

// Dark has the browser prefer a dark colour scheme.
func (p *Page) Dark() {
	p.t.Helper()
	dark := []*emulation.MediaFeature{{Name: "prefers-color-scheme", Value: "dark"}}
	_, err := chromedp.Call(p.ctx, emulation.SetEmulatedMedia, emulation.SetEmulatedMediaParams{Features: dark})
	testkit.Check(p.t, err)
}

// Freeze stops the page's timers, as a phone does to a tab in the background.
func (p *Page) Freeze() {
	p.t.Helper()
	_, err := chromedp.Call(p.ctx, page.SetWebLifecycleState, page.SetWebLifecycleStateParams{State: "frozen"})
	testkit.Check(p.t, err)
}

// Eval evaluates JavaScript, awaits a promise, and decodes the value into result unless that is nil.
func (p *Page) Eval(expression string, result any) {
	p.t.Helper()
	if value := Run(p, chromedp.Evaluate[[]byte](expression, chromedp.EvalAwaitPromise)); result != nil {
		testkit.Check(p.t, json.Unmarshal(value, result))
	}
}

// Texts gives the visible text of each element that a selector matches now.
func (p *Page) Texts(selector string) (texts []string) {
	p.t.Helper()
	p.Eval(fmt.Sprintf("[...document.querySelectorAll(%s)].map(e => e.innerText ?? e.textContent)", quote(selector)), &texts)
	return texts
}

// Text is Texts, with a line break between elements.
func (p *Page) Text(selector string) string {
	p.t.Helper()
	return strings.Join(p.Texts(selector), "\n")
}

// WaitText waits until Text has a part.
func (p *Page) WaitText(selector, part string) { p.t.Helper(); p.waitText(selector, part, true) }

// WaitNoText waits until Text lacks a part.
func (p *Page) WaitNoText(selector, part string) { p.t.Helper(); p.waitText(selector, part, false) }

func (p *Page) waitText(selector, part string, want bool) {
	p.t.Helper()
	for start := time.Now(); ; time.Sleep(20 * time.Millisecond) {
		text := p.Text(selector)
		if strings.Contains(text, part) == want {
			return
		}
		if time.Since(start) > patience {
			p.t.Fatalf("gave up waiting for %s to contain %q: %t. It has %q", selector, part, want, text)
		}
	}
}

// WaitFor waits until a JavaScript expression is truthy.
func (p *Page) WaitFor(expression string) {
	p.t.Helper()
	testkit.Eventually(p.t, expression, func() (holds bool) {
		p.Eval("Boolean("+expression+")", &holds)
		return holds
	})
}

// Click clicks the first match with the mouse, once it is visible.
func (p *Page) Click(selector string) {
	p.t.Helper()
	Run(p, chromedp.Click(chromedp.CSS(selector)))
}

// Type presses keys in the first match, once it is visible.
func (p *Page) Type(selector, text string) {
	p.t.Helper()
	Run(p, chromedp.SendKeys(chromedp.CSS(selector), text))
}

// Select chooses an option of a select element by its value.
func (p *Page) Select(selector, value string) {
	p.t.Helper()
	element := "document.querySelector(" + quote(selector) + ")"
	p.WaitFor(fmt.Sprintf("[...%s?.options ?? []].some(o => o.value === %s)", element, quote(value)))
	p.Eval(fmt.Sprintf("{ const e = %s; e.value = %s; e.dispatchEvent(new Event('change', {bubbles: true})) }", element, quote(value)), nil)
}

// Screenshot saves the whole page as NAME.png in the directory FANLIGHT_TEST_SCREENSHOTS, if that is set.
func (p *Page) Screenshot(name string) {
	p.t.Helper()
	if dir := os.Getenv("FANLIGHT_TEST_SCREENSHOTS"); dir != "" {
		png := Run(p, chromedp.FullScreenshot(100))
		testkit.Check(p.t, os.WriteFile(filepath.Join(dir, name+".png"), png, 0o644))
	}
}

func quote(text string) string {
	quoted, _ := json.Marshal(text) // Any string can be marshalled.
	return string(quoted)
}
