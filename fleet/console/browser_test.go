package console

import (
	"context"
	"errors"
	"fmt"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/afloat-raft/afloat/fleet"
)

// browser is a headless Chromium that shows the console of a synthetic fleet.
type browser struct {
	*testing.T
	ctx context.Context
}

func openBrowser(t *testing.T, s *synthetic) browser {
	program, err := exec.LookPath("chromium")
	if err != nil || os.Getenv("AFLOAT_LONG") == "" {
		t.Skip("this test needs chromium on PATH, and AFLOAT_LONG=1")
	}
	server := httptest.NewServer(newConsole(s, s.now))
	t.Cleanup(server.Close)
	ctx, cancel := context.WithTimeout(context.Background(), 2*time.Minute)
	t.Cleanup(cancel)
	ctx, cancel = chromedp.NewExecAllocator(ctx, append(chromedp.DefaultExecAllocatorOptions[:],
		chromedp.ExecPath(program), chromedp.DisableGPU, chromedp.Flag("no-sandbox", os.Geteuid() == 0),
		chromedp.Flag("disable-quic", true), chromedp.Flag("disable-component-update", true))...)
	t.Cleanup(cancel)
	ctx, cancel = chromedp.NewContext(ctx)
	b := browser{t, ctx}
	b.do(chromedp.EmulateViewport(1360, 900))

	// The browser complains of a script that fails, and of any attempt to fetch from elsewhere.
	messages, ended := chromedp.Console(ctx), make(chan struct{})
	go func() {
		defer close(ended)
		for m, err := range messages {
			if err == nil && !strings.HasPrefix(m.URL, server.URL+"/console/data/") {
				t.Errorf("the browser says: %s", m)
			}
		}
	}()
	t.Cleanup(func() { cancel(); <-ended })
	b.do(chromedp.Navigate(server.URL))
	return b
}

func (b browser) do(steps ...chromedp.Action[chromedp.Void]) {
	b.Helper()
	if err := chromedp.Do(b.ctx, steps...); err != nil {
		b.Fatal(err)
	}
}

func (b browser) await(condition string) {
	b.Helper()
	if _, err := chromedp.Run(b.ctx, chromedp.Poll[bool](condition)); err != nil {
		page, _ := chromedp.Run(b.ctx, chromedp.Evaluate[string]("document.body.innerText"))
		b.Fatalf("%s: %v; the page says:\n%s", condition, err, page)
	}
}

func (b browser) reads(selector, words string) {
	b.Helper()
	b.await(fmt.Sprintf("document.querySelector(%q)?.textContent.includes(%q)", selector, words))
}

func (b browser) has(n int, selector string) {
	b.Helper()
	b.await(fmt.Sprintf("document.querySelectorAll(%q).length === %d", selector, n))
}

// photograph saves the page, for a person to look at, if AFLOAT_SCREENSHOTS names a folder.
func (b browser) photograph(name string) {
	if dir := os.Getenv("AFLOAT_SCREENSHOTS"); dir != "" {
		png, err := chromedp.Run(b.ctx, chromedp.FullScreenshot(100))
		if err = errors.Join(err, os.WriteFile(filepath.Join(dir, name+".png"), png, 0o644)); err != nil {
			b.Fatal(err)
		}
	}
}

func TestSixHundredHostsFitOneScreenAndStayUpToDate(t *testing.T) {
	s := midRollout(600)
	b := openBrowser(t, s)
	b.has(600, ".tile")
	b.has(5, ".zone")
	for stage, n := range map[stage]int{renewed: 288, copying: 12, restarting: 4, down: 1, old: 295} {
		b.has(n, ".tile."+string(stage))
	}
	b.reads("#progress", "288 of 600 hosts")
	b.reads("#progress", "Forward to v2 on pebble, wave 3 of 5")
	b.reads("#way-back", "Open")
	b.has(1, `#obstacles a[href="#/host/5"]`)
	b.await("document.querySelector('#hosts').getBoundingClientRect().bottom <= innerHeight")

	b.reads("#latency", "Collecting")
	b.reads("#writes", "150,000")
	b.reads("#errors", "Unknown on 1 more host")
	b.reads("#connections", "does not count them")
	b.has(1, `#hottest a[href="#/group/7"]`)

	b.do(chromedp.Focus(chromedp.CSS(`.tile[href="#/host/600"]`)))
	s.after(5*time.Second, func(st *fleet.Status) { st.Hosts[0].Latency.Commit.Counts[12] = 100 })
	b.reads("#commit_p50_ns", "918 µs")
	b.has(1, `.chart path.commit_p50_ns[d^="M"]`)
	b.photograph("fleet")

	s.after(5*time.Second, func(st *fleet.Status) {
		st.Hosts[599].Release, st.Hosts[599].Authority = "v2", "pebble"
		st.WayBack.State, st.Commit = fleet.WayBackClosed, &fleet.Commit{Goal: v2Pebble}
		st.Problems = []string{`<img src="x" onerror="alert(1)">`}
		st.Notices = []string{"run `afloat host accept --host 7`"}
	})
	b.reads("#way-back", "Closed")
	b.await(`document.activeElement.matches('.tile.new[href="#/host/600"]')`)
	b.reads("#obstacles", "<img")
	b.reads("#notices code", "afloat host accept --host 7")

	s.fail(errors.New("none of the 600 hosts answers"))
	b.reads(".lost #pulse", "none of the 600 hosts answers")
	b.has(600, ".tile")
	s.fail(nil)
	b.reads("#pulse", "Live")

	b.do(chromedp.EmulateViewport(390, 800))
	b.await("document.documentElement.scrollWidth <= innerWidth")
	b.photograph("phone")
}

func TestAHostsPageLeadsToItsGroupsAndBack(t *testing.T) {
	b := openBrowser(t, midRollout(20))
	b.reads(".tile.copying", "copying 40%")
	b.do(chromedp.Click(chromedp.CSS(".tile.copying")))
	b.reads("h1", "Host 3")
	b.reads("#release", "build f88932a")
	b.reads("#writes", "Unknown")
	b.reads("#store", "pebble")
	b.reads("#store", "afloat host accept --host 3")
	b.reads("#peers", "Dialect 2")
	b.has(maxRows, "#replicas tbody tr")
	b.reads("#replicas tbody tr", "knows no leader")
	b.reads("#replicas", "3,800 more")
	b.photograph("host")

	b.do(chromedp.Click(chromedp.CSS("#replicas tbody a")))
	b.reads("h1", "Group 4000")
	b.reads("#leader", "Host 2")
	b.reads("#voters", "3 of 5")
	b.reads("#members tr:nth-child(5)", "does not answer")
	b.photograph("group")

	b.do(chromedp.Click(chromedp.CSS("#members tr:nth-child(5) a")))
	b.reads("#error", "connection refused")
	b.do(chromedp.SendKeys(chromedp.CSS("#jump input"), "group 4001\r"))
	b.reads("#error", "no group 4001")
	b.do(chromedp.Click(chromedp.CSS(".brand")))
	b.has(20, ".tile")
}
