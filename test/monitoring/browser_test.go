//go:build external

package monitoring

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

type browser struct {
	t   *testing.T
	ctx context.Context
}

func openConsole(t *testing.T, address string) browser {
	return openURL(t, "http://"+address+"/")
}

func openURL(t *testing.T, url string, extraOptions ...chromedp.ExecAllocatorOption) browser {
	options := []chromedp.ExecAllocatorOption{chromedp.ExecPath("chromium"), chromedp.UserDataDir(t.TempDir()), chromedp.Flag("no-sandbox", os.Geteuid() == 0)}
	for flag := range strings.FieldsSeq("headless hide-scrollbars disable-gpu disable-quic no-first-run disable-background-networking disable-component-update disable-sync") {
		options = append(options, chromedp.Flag(flag, true))
	}
	ctx, stopBrowser := chromedp.NewExecAllocator(context.Background(), append(options, extraOptions...)...)
	t.Cleanup(stopBrowser)
	ctx, _ = chromedp.NewContext(ctx)
	t.Cleanup(func() { _ = chromedp.Cancel(ctx) })
	if err := chromedp.Do(ctx, chromedp.EmulateViewport(1280, 900), chromedp.Navigate(url)); err != nil {
		t.Fatal(err)
	}
	return browser{t, ctx}
}

// waitUntil waits until a JavaScript expression is true. It may use count(selector) and getText(selector).
func (b browser) waitUntil(expression string) {
	b.t.Helper()
	script := `((count, getText) => Boolean(` + expression + `))(
		(selector) => document.querySelectorAll(selector).length, (selector) => document.querySelector(selector)?.innerText ?? "")`
	clustertest.WaitUntil(b.t, func() error {
		if isTrue, err := chromedp.Run(b.ctx, chromedp.Evaluate[bool](script)); err != nil || isTrue {
			return err
		}
		text, _ := chromedp.Run(b.ctx, chromedp.Evaluate[string]("document.body.innerText"))
		return fmt.Errorf("%s is false on the page %.2000q", expression, text)
	})
}

// click clicks the first element that matches selector and contains text.
func (b browser) click(selector, text string) {
	b.waitUntil(fmt.Sprintf(`[...document.querySelectorAll(%q)].find((element) => element.textContent.includes(%q))
		?.dispatchEvent(new MouseEvent("click", {bubbles: true}))`, selector, text))
}

// saveScreenshot writes name to the directory STILLPOINT_TEST_SCREENSHOTS, if that is set.
func (b browser) saveScreenshot(name string) {
	image, err := chromedp.Run(b.ctx, chromedp.FullScreenshot(100))
	if directory := os.Getenv("STILLPOINT_TEST_SCREENSHOTS"); err == nil && directory != "" {
		err = os.WriteFile(filepath.Join(directory, name), image, 0o600)
	}
	if err != nil {
		b.t.Fatal(err)
	}
}

// clickAcrossRefresh holds the mouse button down on the element with the given id while the page refreshes.
func (b browser) clickAcrossRefresh(id string) {
	b.t.Helper()
	point, err := chromedp.Run(b.ctx, chromedp.Evaluate[[2]float64](fmt.Sprintf(`{
		const element = document.getElementById(%q);
		element.scrollIntoView({block: "center"});
		const box = element.getBoundingClientRect();
		[box.x + box.width / 2, box.y + box.height / 2]
	}`, id)))
	if err == nil {
		err = chromedp.Do(b.ctx, chromedp.MouseEvent("mousePressed", point[0], point[1], chromedp.ButtonLeft, chromedp.ClickCount(1)))
	}
	b.waitForRefresh()
	if err == nil {
		err = chromedp.Do(b.ctx, chromedp.MouseEvent("mouseReleased", point[0], point[1], chromedp.ButtonLeft, chromedp.ClickCount(1)))
	}
	if err != nil {
		b.t.Fatal(err)
	}
}

func (b browser) waitForRefresh() {
	b.t.Helper()
	b.waitUntil(`window.previousRefreshTime = getText("#refresh-time")`)
	b.waitUntil(`window.previousRefreshTime !== getText("#refresh-time")`)
}
