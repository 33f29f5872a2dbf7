package audit

import (
	"encoding/json"
	"testing"

	"ration/internal/apitypes"
	"ration/internal/audit/receipt"
	"ration/internal/day"
	"ration/internal/ledger/budget"
	"ration/internal/privacy"
)

func TestAnIncrementNeedsAnAppendAndAPurchaseThatPaidAsMuch(t *testing.T) {
	for name, c := range map[string]struct {
		load, series string
		rho          json.Number
		byAnalyst    bool
		codes        []string
	}{
		"honest":              {"append", "s", "0.01", false, nil},
		"after a replacement": {"load", "s", "0.01", false, []string{CodeUnderpriced}},
		"of no purchase":      {"append", "other", "0.01", false, []string{CodeUnderpriced}},
		"with less noise":     {"append", "s", "0.011", false, []string{CodeUnderpriced}},
		"by an analyst":       {"append", "s", "0.01", true, []string{CodeUnderpriced}},
	} {
		t.Run(name, func(t *testing.T) {
			b, today := newBooks(t, epsilonCap(t)), day.Range{First: loaded.First, Last: loaded.First}
			analyst := b.analyst
			b.analyst.id, b.analyst.name = sharedTables, budget.SharedTablesName
			b.answer(receipt.TableJob("s", today.First), today, privacy.Ask{Rho: "0.01"})
			version := uint64(len(b.changes) + 1)
			b.changes = append(b.changes, apitypes.Change{Version: version, Kind: c.load, Dataset: "visits", From: &today.First, To: &today.Last})
			if c.byAnalyst {
				b.analyst = analyst
			}
			id, release := receipt.TableJob(receipt.IncrementSeries(c.series, 1), today.First), b.release(today, privacy.Ask{Rho: c.rho})
			release.Cost, release.DataVersion = 1000, version
			b.reply(id, release, b.charge(id, release))
			verifyBoth(t, evidence{export: b.export(), answers: b.answers}, c.codes...)
		})
	}
}
