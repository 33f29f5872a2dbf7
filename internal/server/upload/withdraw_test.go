package upload_test

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"ration/internal/apitypes"
	"ration/internal/catalog"
	"ration/internal/day"
)

// Budget acts as if a job were charged just before its dataset was closed.
func (openLedger) Budget(_ context.Context, _ *catalog.User, dataset *catalog.Dataset, _ day.Range) (balances apitypes.Budget, _ error) {
	if dataset.Closed != 0 || dataset.Retired != nil {
		balances.Blocks = []apitypes.Block{{Spent: 1}}
	}
	return balances, nil
}

func TestADeletionThatLosesToAChargeKeepsTheRows(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	_, err := c.load(t.Context(), 1, false, "1,2020-12-01,7")
	c.check(err)
	err = c.client.DeleteDataset(t.Context(), "visits")
	if dataset := c.dataset(); !strings.Contains(fmt.Sprint(err), "has spend") || dataset.Closed != 0 || len(c.values(dataset, first)) != 1 {
		t.Errorf("got %v, and the dataset is closed or has lost its row", err)
	}
}
