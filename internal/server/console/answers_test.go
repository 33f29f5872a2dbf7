package console_test

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/chromedp/cdproto/cdp"
	"github.com/chromedp/cdproto/emulation"
	"github.com/chromedp/chromedp"

	"ration/client"
	"ration/internal/lab/synth"
	"ration/internal/testing/clustertest"
)

// recordLabels notes the text that charts draw, and whether any of it falls off the left edge.
const recordLabels = `{ const draw = CanvasRenderingContext2D.prototype.fillText;
	CanvasRenderingContext2D.prototype.fillText = function (text, x, y) {
		if (this.canvas.closest("#dummy")) window.labels.push(this.textAlign === "right" && this.measureText(text).width > x ? "cut off" : text);
		draw.call(this, text, x, y);
	}; }`

// rowsByKey gives each key the value 100.
func rowsByKey(keys ...[]any) string {
	var rows, intervals [][]any
	for _, key := range keys {
		rows, intervals = append(rows, append(key, 100)), append(intervals, append(make([]any, len(key)), []int{90, 110}))
	}
	text, _ := json.Marshal(map[string]any{"columns": strings.Fields("a b c")[:len(rows[0])], "rows": rows, "intervals": intervals})
	return string(text[1 : len(text)-1])
}

func rowsByDate(dates string) string {
	var keys [][]any
	for date := range strings.FieldsSeq(dates) {
		keys = append(keys, []any{date})
	}
	return rowsByKey(keys...)
}

// The answers come from the gateway, as a dry run's, so that they have no noise.
func TestAnswersAreShownTruly(t *testing.T) {
	chromium := findChromium(t)
	cluster := clustertest.Start(t, clustertest.Options{})
	cluster.LoadVisits(synth.Schema(), synth.Spec{From: client.Date(2024, 1, 1), Days: 10, Rows: 1000, Seed: 1})
	g := startGateway(t, cluster.Node(1).URL)
	b := openTab(t, chromium, g.url)
	b.do(chromedp.Func(func(ctx context.Context, target *chromedp.Target) error {
		_, err := cdp.Call(ctx, target, emulation.SetTimezoneOverride, emulation.SetTimezoneOverrideParams{TimezoneID: "Australia/Sydney"})
		return err
	}), chromedp.Evaluate[chromedp.Void](recordLabels))
	b.signIn(cluster.AdminToken)
	b.expect("#price", "Cost")

	const bars, lines = "by group", "over time"
	const mondays = "2026-01-05 2026-01-12 2026-01-19"
	for _, c := range []struct{ name, sql, answer, chart, table, labels string }{
		{name: "busiest-days", answer: rowsByDate(mondays), chart: bars},
		{name: "weeks", sql: "date_trunc('week', d)", answer: rowsByDate(mondays), chart: lines},
		{name: "months", sql: "DATE_TRUNC('month', d)", answer: rowsByDate("2026-01-01 2026-02-01 2026-03-01"), chart: lines},
		{name: "some-months", sql: "date_trunc('month', d)", answer: rowsByDate("2026-01-01 2026-02-01 2026-04-01"), chart: bars},
		{name: "gaps", answer: rowsByKey([]any{"2026-01-01", "F"}, []any{"2026-01-02", "M"}, []any{"2026-01-03", "F"}), chart: bars},
		{name: "one-gap", answer: rowsByKey([]any{"2026-01-01", "F"}, []any{"2026-01-01", "M"}, []any{"2026-01-02", "F"}), chart: lines},
		{name: "text", answer: rowsByDate("2026-01-01/F 2026-01-02/M"), chart: bars, labels: `labels.includes("2026-01-02/M")`},
		{
			name: "summer-time-ends", answer: rowsByDate("2026-04-05 2026-04-06 2026-04-07 2026-04-08 2026-04-09 2026-04-10 2026-04-11 2026-04-12"),
			chart: lines, labels: `labels.includes("2026-04-05") && labels.includes("2026-04-12")`,
		},
		{name: "tiny", answer: `"columns":["a"],"rows":[[4.9e-27]],"intervals":[[[3.1e-27,6.7e-27]]]`, chart: bars, table: "4.9e-27\t3.1e-27 to 6.7e-27"},
		{
			name: "below-zero", answer: `"columns":["a"],"rows":[[-0.0000052]],"intervals":[[[-0.0000061,-0.0000043]]]`,
			chart: bars, labels: `labels.some((label) => label.startsWith("-0.00000")) && !labels.includes("cut off")`,
		},
		{
			name: "nearly-flat", chart: lines, labels: `labels.some((label) => label.startsWith("0.9999998"))`,
			answer: `"columns":["a","b"],"rows":[["2026-01-01",0.99999988],["2026-01-02",0.99999976]],` +
				`"intervals":[[null,[0.999999879,0.999999881]],[null,[0.999999759,0.999999761]]]`,
		},
		{name: "unbounded", answer: `"columns":["a","b"],"rows":[["2026-01-01",34],["2026-01-02",5]],"intervals":[[null,[null,null]],[null,[4,6]]]`, chart: bars},
		{name: "ends-go-outwards", answer: `"columns":["a"],"rows":[[50.1]],"intervals":[[[39.8,60.4]]]`, chart: bars, table: "50\t39 to 61"},
	} {
		t.Run(c.name, func(t *testing.T) {
			b := &tab{t: t, ctx: b.ctx}
			g.fail(replyWith(http.StatusOK, `{"from":"2026-01-01","to":"2026-12-31","errors":[],`+c.answer+`}`), "POST")
			b.set("#sql", c.name+": "+c.sql)
			b.do(chromedp.Evaluate[chromedp.Void](`{ document.querySelector("#dummy")?.remove(); window.labels = []; }`))
			b.click("#dry-run")
			b.expect("#dummy", c.name, c.table)
			b.await(fmt.Sprintf(`document.querySelector("#dummy .chart:has(canvas)").ariaLabel.includes(%q)`, c.chart))
			if c.labels != "" {
				b.await(c.labels)
			}
			b.screenshot(c.name)
		})
	}

	t.Run("csv", func(t *testing.T) {
		b := &tab{t: t, ctx: b.ctx, downloads: b.downloads}
		for id, c := range map[string]struct{ answer, want string }{
			"keys": {`"rows":[[null],["x;=1"]],"intervals":[[null],[null]]`, "\"a\"\n\"\"\n\"x;'=1\"\n"},
			"picked": {`"rows":[[1],[2],[3]],"intervals":[[null],[null],[null]],"notes":["Rows that may be empty, counted from 1: 2-3."]`,
				"\"a\",\"may_be_empty\"\n1,false\n2,true\n3,true\n"},
			"empty": {`"rows":[],"intervals":[],"noisy":[0]`, "\"a\",\"a_low\",\"a_high\"\n"},
		} {
			g.fail(func(w http.ResponseWriter, r *http.Request) {
				if !strings.HasPrefix(r.URL.Path, "/v1/jobs/") {
					g.node.ServeHTTP(w, r)
					return
				}
				_, _ = fmt.Fprintf(w, `{"id":%q,"state":"answered","reused":true,"columns":["a"],"receipt":{"request":{"sql":""}},%s}`, id, c.answer)
			}, "GET")
			b.do(chromedp.Evaluate[chromedp.Void](fmt.Sprintf(`{ location.hash = "#/jobs/%s"; }`, id)))
			b.expect("#answer", "Job "+id)
			if file := b.download("#csv", id+".csv"); file != c.want {
				t.Errorf("the CSV is %q, want %q", file, c.want)
			}
		}
	})
}
