package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"

	"ration/client"
	"ration/internal/apitypes"
	"ration/internal/audit"
	"ration/internal/privacy"
)

// readFolds learns from an export which loads replaced rows. A caller who may not export is taken to have seen none.
func (r *replay) readFolds(ctx context.Context) (audit.Folds, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	export, sink := io.Pipe()
	defer export.Close()
	go func() { sink.CloseWithError(r.cluster.ExportPartialAudit(ctx, r.Dataset, sink)) }()
	folds, err := audit.ReadFolds(export)
	if isForbidden(err) {
		return audit.Folds{}, nil
	}
	if err != nil {
		return folds, fmt.Errorf("read the loads from an audit export: %w", err)
	}
	return folds, nil
}

func isForbidden(err error) bool {
	refusal, ok := errors.AsType[*apitypes.Error](err)
	return ok && refusal.Status == http.StatusForbidden
}

// checkSpend requires every block to have paid for each answer once. That is exact for a day that had
// spent nothing. Earlier spend may hide the rise of a counter, by no more than itself. Others may be
// spending too when replays run side by side.
func (c *checker) checkSpend(folds audit.Folds, before, after client.Budget) {
	base, certain := folds.Spend(c.charged)
	_, most := folds.Spend(slices.Concat(c.charged, c.unsure))
	for i, block := range after.Blocks {
		d, earlier := block.Day, privacy.Rho(0)
		if i < len(before.Blocks) {
			earlier = before.Blocks[i].Spent - before.Blocks[i].Shared
		}
		if rise := block.Spent - block.Shared - earlier; rise+block.Held < max(base[d], certain[d]-earlier) || rise > most[d] && c.StartAt.IsZero() {
			c.fail("%s was charged %s for answers that cost %s", d, rise, certain[d])
		}
		c.Blocks++
	}
}
