package console_test

import (
	"encoding/json"
	"net/http"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"ration/client"
	"ration/internal/lab/synth"
	"ration/internal/testing/clustertest"
)

// recordCharts keeps the newest chart. heldAt gives its first line's value at a day, if a step of some width covers that day.
const recordCharts = `{ window.uPlot = new Proxy(uPlot, { construct: (plot, given) => (window.drawn = new plot(...given)) });
	window.heldAt = (day) => { const [days, values] = drawn.data, next = days.findIndex((x) => x > day); return next > 0 && values[next] !== null && values[next - 1]; }; }`

// statistic writes an answer. A cell that is a list is an estimate and its two ends.
func statistic(t *testing.T, columns, rows string) string {
	var cells, intervals [][]any
	clustertest.Must(t, json.Unmarshal([]byte(rows), &cells))
	for _, row := range cells {
		ends := make([]any, len(row))
		for i, cell := range row {
			if estimate, ok := cell.([]any); ok {
				row[i], ends[i] = estimate[0], estimate[1:]
			}
		}
		intervals = append(intervals, ends)
	}
	text, err := json.Marshal(map[string]any{
		"from": "2026-01-01", "to": "2026-12-31", "errors": []any{}, "columns": strings.Fields(columns), "rows": cells, "intervals": intervals,
	})
	clustertest.Must(t, err)
	return string(text)
}

// The answers come from the gateway, as a dry run's, so that they have no noise.
func TestStatisticsAreShownTruly(t *testing.T) {
	chromium := findChromium(t)
	cluster := clustertest.Start(t, clustertest.Options{Nodes: 1})
	cluster.LoadVisits(synth.Schema(), synth.Spec{From: client.Date(2024, 1, 1), Days: 10, Rows: 100, Seed: 1})
	g := startGateway(t, cluster.Node(1).URL)
	b := openTab(t, chromium, g.url)
	b.signIn(cluster.AdminToken)
	b.expect("#price", "Cost")
	b.do(chromedp.Evaluate[chromedp.Void](recordCharts))

	const curve, none = "arm day at_risk survival risk", "[null,null,null]"
	const first, second = `30,[900,890,910],[0.9,0.8,0.95],[0.1,0.05,0.2]]`, `60,[500,490,510],[0.7,0.6,0.8],[0.3,0.2,0.4]]`
	for _, c := range []struct{ name, columns, rows, figure, selector, text, condition string }{
		{name: "null-curve", columns: curve, rows: `[["a",` + first + `,[null,` + first + `]`, selector: ".u-legend", text: "arm NULL"},
		{name: "last-step", columns: curve, rows: `[["a",` + first + `,["a",` + second + `]`, condition: `heldAt(45) === 0.9 && heldAt(60) === 0.7`},
		{
			name: "at-risk", columns: curve, rows: `[["a",` + first + `,["a",` + second + `]`, figure: "at_risk",
			condition: `heldAt(1) === 900 && heldAt(59) === 500`,
		},
		{name: "one-step", columns: curve, rows: `[["a",` + first + `]`, figure: "at_risk", condition: `heldAt(15) === 900`},
		{
			name: "null-stratum", columns: "band standardised events person_years rate", selector: "tbody",
			rows: `[[null,false,[9,8,10],[9,8,10],[9,8,10]],[null,true,[9,8,10],[9,8,10],[9,8,10]],[null,false,[2,1,3],[2,1,3],[2,1,3]]]`,
			text: "(all)\tfalse\t9", condition: `/^All[^]*standardised[^]*band NULL/.test(document.querySelector(".forest").innerText)`,
		},
		{
			name: "null-term", columns: "term level coefficient odds_ratio p_value", selector: ".forest", text: "3.17 (0.91 to 25.29)",
			rows:      `[["age",null,[1,0,3],[3.174,0.911,25.29],0],["rare",null,` + none + `,` + none + `,null]]`,
			condition: `/rare\s*NULL/.test(document.querySelector(".forest").innerText) && document.querySelector("#dummy tbody").innerText.includes("< 1e-20")`,
		},
	} {
		t.Run(c.name, func(t *testing.T) {
			b := &tab{t: t, ctx: b.ctx}
			g.fail(replyWith(http.StatusOK, statistic(t, c.columns, c.rows)), "POST")
			b.set("#sql", c.name)
			b.do(chromedp.Evaluate[chromedp.Void](`{ document.querySelector("#dummy")?.remove(); window.drawn = undefined; }`))
			b.click("#dry-run")
			b.expect("#dummy", c.name)
			if c.figure != "" {
				b.onceVisible("#dummy select", `(field.value = "`+c.figure+`", field.dispatchEvent(new Event("change")))`)
			}
			b.expect("#dummy "+c.selector, c.text)
			if c.condition != "" {
				b.await(c.condition)
			}
			b.screenshot(c.name)
		})
	}
}
