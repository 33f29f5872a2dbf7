package vault

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestAStalledSwapIsSentAgainAndSaysChangedOnlyIfBothCopiesDo(t *testing.T) {
	type reply struct {
		after time.Duration
		err   error
	}
	const quick, stalled = 10 * time.Millisecond, time.Second
	errLost := errors.New("the reply is lost")
	for name, test := range map[string]struct {
		replies []reply
		want    reply
	}{
		"a quick one":                         {[]reply{{quick, nil}}, reply{quick, nil}},
		"a quick refusal":                     {[]reply{{quick, ErrChanged}}, reply{quick, ErrChanged}},
		"the second lands":                    {[]reply{{stalled, ErrChanged}, {quick, nil}}, reply{leastStall + quick, nil}},
		"the second lands, and replies late":  {[]reply{{stalled, ErrChanged}, {stalled, nil}}, reply{leastStall + stalled, nil}},
		"the first lands, and replies late":   {[]reply{{stalled, nil}, {quick, ErrChanged}}, reply{stalled, nil}},
		"the first lands, and never replies":  {[]reply{{stalled, errLost}, {quick, ErrChanged}}, reply{stalled, errLost}},
		"the second lands, and never replies": {[]reply{{stalled, ErrChanged}, {quick, errLost}}, reply{stalled, errLost}},
		"both are refused":                    {[]reply{{stalled, ErrChanged}, {quick, ErrChanged}}, reply{stalled, ErrChanged}},
	} {
		synctest.Test(t, func(t *testing.T) {
			var h hedger
			var copies atomic.Int64
			h.usual.Store(int64(quick))
			began := time.Now()
			_, err := h.swap(t.Context(), func(ctx context.Context) (Tag, error) {
				own := test.replies[copies.Add(1)-1]
				select {
				case <-time.After(own.after):
					return ParseTag("tag"), own.err
				case <-ctx.Done():
					return Absent, ctx.Err()
				}
			})
			if got := (reply{time.Since(began), err}); got != test.want || int(copies.Load()) != len(test.replies) {
				t.Errorf("%s: %d copies give %v", name, copies.Load(), got)
			}
		})
	}
}

func TestAStoreThatHasBecomeSlowSoonGetsEachSwapOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var h hedger
		var copies atomic.Int64
		h.usual.Store(int64(time.Millisecond))
		const swaps = 20
		for range swaps {
			_, _ = h.swap(t.Context(), func(ctx context.Context) (Tag, error) {
				copies.Add(1)
				select {
				case <-time.After(2 * time.Second):
				case <-ctx.Done():
				}
				return ParseTag("tag"), ctx.Err()
			})
		}
		if repeats := copies.Load() - swaps; repeats > 3 {
			t.Errorf("%d swaps were sent twice", repeats)
		}
	})
}
