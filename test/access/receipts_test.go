package access

import (
	"encoding/json"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"ration/internal/testing/clustertest"
)

func TestABookmarkGivesEachReceiptOnceThoughLeadersChange(t *testing.T) {
	t.Parallel()
	c := start(t, clustertest.Options{Shards: 2})
	c.Run("dataset", "shared-tables", "clinic", "--declare", "count by sex", "--rho", "1")
	bookmark := filepath.Join(t.TempDir(), "bookmark")
	for node := 1; node <= 3; node++ {
		var want, got []string
		paid := fmt.Sprintf("SELECT COUNT(*) + %d FROM visits WHERE diagnosis_secret = 'secret1'", node)
		for i, sql := range []string{paid, paid, openQuery} {
			id := fmt.Sprint([]string{"paid", "reused", "shared"}[i], node)
			clustertest.Await(t, func() error {
				if quote, err := c.Through(node).Quote(t.Context(), job(sql)); err != nil || quote.Reused != (i > 0) {
					return fmt.Errorf("the quote of %s is %+v, %w", id, quote, err)
				}
				return nil
			})
			_, err := c.Through(node).Submit(t.Context(), id, job(sql), time.Minute)
			must(t, err)
			want = append(want, id)
		}
		c.Kill(node)
		clustertest.Await(t, func() error {
			for line := range strings.Lines(c.Run("audit", "receipts", "clinic", "--bookmark", bookmark)) {
				var given struct{ Receipt struct{ Job string } }
				must(t, json.Unmarshal([]byte(line), &given))
				if got = append(got, given.Receipt.Job); strings.HasPrefix(given.Receipt.Job, "shared") != strings.Contains(line, "purchases") {
					t.Errorf("got the receipt %s", line)
				}
			}
			if slices.Sort(got); !slices.Equal(got, want) {
				return fmt.Errorf("collected %v, want %v", got, want)
			}
			return nil
		})
		c.Restart(node)
		c.AwaitHealthy()
	}
}
