package vault

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestAListingsTimeLeavesOutItsStalls(t *testing.T) {
	const page = 300 * time.Millisecond
	for name, c := range map[string]struct {
		gaps []time.Duration // before each name, and before the end
		want time.Duration
	}{
		"steady":           {[]time.Duration{page, page, page, page, page}, 5 * page},
		"stalled at first": {[]time.Duration{40 * time.Second, page}, longestGap + page},
		"silent at last":   {[]time.Duration{page, time.Hour}, page + longestGap},
	} {
		synctest.Test(t, func(t *testing.T) {
			ctx, stop := UntilSilent(t.Context(), time.Minute)
			for i, gap := range c.gaps {
				if time.Sleep(gap); i < len(c.gaps)-1 {
					progressOf(ctx)()
				}
			}
			if worked := stop(); worked != c.want {
				t.Errorf("%s: the listing worked for %s, want %s", name, worked, c.want)
			}
		})
	}
}
