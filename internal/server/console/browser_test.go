package console_test

import (
	"context"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/chromedp/cdproto/browser"
	"github.com/chromedp/cdproto/cdp"
	"github.com/chromedp/cdproto/network"
	"github.com/chromedp/chromedp"

	"ration/internal/testing/clustertest"
)

var screenshots = flag.String("screenshots", "", "write a picture of each page to this `folder`")

// tab is a Chromium tab on a node's console. The test fails if the page throws
// an exception, breaks its content security policy, or asks any other host.
type tab struct {
	t         *testing.T
	ctx       context.Context
	downloads string
}

func findChromium(t *testing.T) string {
	for _, name := range []string{"chromium", "chromium-browser", "google-chrome"} {
		if path, err := exec.LookPath(name); err == nil {
			return path
		}
	}
	t.Skip("Chromium is not on PATH")
	return ""
}

// openTab lets the page go to the providers too.
func openTab(t *testing.T, chromium, url string, providers ...string) *tab {
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(chromium), chromedp.DisableGPU, chromedp.WSURLReadTimeout(clustertest.Patience),
		chromedp.Flag("disable-component-update", true), chromedp.Flag("no-sandbox", os.Geteuid() == 0))
	b := &tab{t: t, downloads: t.TempDir()}
	ctx, endAllocator := chromedp.NewExecAllocator(context.Background(), options...)
	ctx, endBrowser := chromedp.NewContext(ctx)
	b.ctx = ctx
	clustertest.Must(t, chromedp.Do(ctx, chromedp.EmulateViewport(1280, 900)))

	var watchers sync.WaitGroup
	t.Cleanup(func() {
		endBrowser()
		endAllocator()
		watchers.Wait()
	})
	messages, requests := chromedp.Console(ctx), chromedp.Events(ctx, network.RequestWillBeSent)
	watchers.Go(func() {
		for message, err := range messages {
			// Chromium logs each refusal by the API under "network".
			if err == nil && message.Source != "network" && (message.IsException() || message.Type == chromedp.ConsoleError) {
				t.Errorf("the page logged %s", message)
			}
		}
	})
	watchers.Go(func() {
		for event, err := range requests {
			isAt := func(host string) bool { return strings.HasPrefix(event.Request.URL, host+"/") }
			// Chromium draws the icon of a date field from a data: URL.
			if err == nil && !isAt(url) && !slices.ContainsFunc(providers, isAt) && !strings.HasPrefix(event.Request.URL, "data:") {
				t.Errorf("the page asked for %s", event.Request.URL)
			}
		}
	})
	b.do(chromedp.Navigate(url), chromedp.Func(func(ctx context.Context, target *chromedp.Target) error {
		_, err := cdp.Call(ctx, target, browser.SetDownloadBehavior, browser.SetDownloadBehaviorParams{Behavior: "allow", DownloadPath: b.downloads})
		return err
	}))
	return b
}

func (b *tab) do(steps ...chromedp.Action[chromedp.Void]) {
	b.t.Helper()
	ctx, cancel := context.WithTimeout(b.ctx, clustertest.Patience)
	defer cancel()
	if err := chromedp.Do(ctx, steps...); err != nil {
		b.t.Fatalf("%v; the page shows:\n%s", err, b.text("body"))
	}
}

// text returns the visible text of the elements that match a selector.
func (b *tab) text(selector string) string {
	b.t.Helper()
	text, _ := chromedp.Run(b.ctx, chromedp.Evaluate[string]( // empty while the page reloads
		fmt.Sprintf(`Array.from(document.querySelectorAll(%q), (e) => e.innerText).join("\n")`, selector)))
	return text
}

// expect waits until the elements that match a selector show every one of the texts.
func (b *tab) expect(selector string, texts ...string) {
	b.t.Helper()
	clustertest.Await(b.t, func() error { return b.shows(selector, texts) })
}

func (b *tab) shows(selector string, texts []string) error {
	shown := b.text(selector)
	for _, text := range texts {
		if !strings.Contains(shown, text) {
			return fmt.Errorf("%s does not show %q; the page shows:\n%s", selector, text, b.text("body"))
		}
	}
	return nil
}

// await waits until a JavaScript expression is true.
func (b *tab) await(condition string) {
	b.t.Helper()
	clustertest.Await(b.t, func() error {
		met, _ := chromedp.Run(b.ctx, chromedp.Evaluate[bool]("Boolean("+condition+")")) // false while the page reloads
		if !met {
			return fmt.Errorf("%s is false; the page shows:\n%s", condition, b.text("body"))
		}
		return nil
	})
}

// click finds and clicks in one step, since a page may move or disable a button between two.
func (b *tab) click(selector string) {
	b.t.Helper()
	b.await(fmt.Sprintf(`Array.from(document.querySelectorAll(%q)).some((e) => !e.disabled && e.checkVisibility() && (e.click(), true))`, selector))
}

// run clicks Run, and waits for the ledger's word. On a busy machine the page may hear nothing in
// time, and then Run sends the same job again.
func (b *tab) run() {
	b.t.Helper()
	b.click("#run")
	b.await(`(/outcome is unknown|can't be read/.test(document.querySelector("#result").innerText) && document.querySelector("#run").click(), document.querySelector("#result .card:not(#unknown)"))`)
}

// submit sends a form once, and expects it to show the texts.
func (b *tab) submit(form string, texts ...string) {
	b.t.Helper()
	b.submitFor(form, form, texts...)
}

// submitFor is submit for a form whose outcome shows in another place.
func (b *tab) submitFor(form, place string, texts ...string) {
	b.t.Helper()
	b.click(form + " button")
	b.expect(place, texts...)
}

// doubleClick clicks twice at one spot, and calls between in between.
func (b *tab) doubleClick(selector string, between func()) {
	b.t.Helper()
	b.await(fmt.Sprintf(`document.querySelector(%q)`, selector))
	spot, err := chromedp.Run(b.ctx, chromedp.Evaluate[[2]float64](fmt.Sprintf(`{ const target = document.querySelector(%q);
		target.scrollIntoView({ block: "center" }); const box = target.getBoundingClientRect(); [box.x + box.width / 2, box.y + box.height / 2] }`, selector)))
	clustertest.Must(b.t, err)
	b.do(chromedp.MouseClickXY(spot[0], spot[1]))
	between()
	b.do(chromedp.MouseClickXY(spot[0], spot[1], chromedp.ClickCount(2)))
}

// write replaces the value of a field, key by key.
func (b *tab) write(selector, value string) {
	b.t.Helper()
	b.set(selector, "")
	b.press(selector, value)
}

// press types into a field.
func (b *tab) press(selector, keys string) {
	b.t.Helper()
	b.onceVisible(selector, "field.focus()")
	b.do(chromedp.KeyEvent(keys))
}

// onceVisible finds a field and runs a script on it in one step, since a page may replace the field between two.
func (b *tab) onceVisible(selector, script string) {
	b.t.Helper()
	b.await(fmt.Sprintf(`((field) => field?.checkVisibility() && (%s, true))(document.querySelector(%q))`, script, selector))
}

// expectOffer asks for the price again until it shows an offer, which a busy node may not make in time.
func (b *tab) expectOffer(texts ...string) {
	b.t.Helper()
	asked, pause := time.Now(), 2*time.Second
	clustertest.Await(b.t, func() error {
		err := b.shows("#price", texts)
		if err != nil && time.Since(asked) > pause {
			b.onceVisible("#amount", "field.oninput()")
			asked, pause = time.Now(), pause+time.Second
		}
		return err
	})
}

// set replaces the value of a field, as pasting would.
func (b *tab) set(selector, value string) {
	b.t.Helper()
	b.onceVisible(selector, fmt.Sprintf(`field.value = %q, field.dispatchEvent(new Event("input"))`, value))
}

func (b *tab) signIn(token string) {
	b.t.Helper()
	b.press("#token", token)
	b.click("#sign-in")
}

func (b *tab) signOut() {
	b.t.Helper()
	b.click("#sign-out")
	b.expect("h1", "Sign in")
}

// download clicks a button and returns the file that it saves.
func (b *tab) download(selector, pattern string) string {
	b.t.Helper()
	b.do(chromedp.Click(chromedp.CSS(selector))) // a download needs a real click
	var content []byte
	clustertest.Await(b.t, func() (err error) {
		paths, _ := filepath.Glob(filepath.Join(b.downloads, pattern))
		if len(paths) == 0 {
			return fmt.Errorf("no %s was saved; the page shows:\n%s", pattern, b.text("body"))
		}
		if content, err = os.ReadFile(paths[0]); err == nil && len(content) == 0 {
			return fmt.Errorf("%s is still empty", paths[0])
		}
		return err
	})
	return string(content)
}

func (b *tab) screenshot(name string) {
	b.t.Helper()
	if *screenshots == "" {
		return
	}
	b.do(chromedp.Sleep(500 * time.Millisecond))
	picture, err := chromedp.Run(b.ctx, chromedp.CaptureScreenshot())
	clustertest.Must(b.t, err)
	clustertest.Must(b.t, os.WriteFile(filepath.Join(*screenshots, name+".png"), picture, 0o644))
}
