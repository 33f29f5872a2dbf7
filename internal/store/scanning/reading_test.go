package scanning

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"
)

func TestAReadIsAwaitedOnlyWhileItMakesProgress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := &Reader[*int, int]{Patience: time.Second}
		long := func(step func()) (*int, error) {
			for range 100 {
				time.Sleep(r.Patience / 2)
				step()
			}
			return new(int), nil
		}
		endless := func(func()) (*int, error) {
			<-t.Context().Done()
			return nil, t.Context().Err()
		}
		badFile := new(int)
		if _, err := r.Read(badFile, StallChecks, endless); !errors.Is(err, ErrDiskHangs) {
			t.Fatalf("a read that never ends gave %v", err)
		}
		began := time.Now()
		if _, err := r.Read(new(int), StallChecks, long); !errors.Is(err, ErrDiskHangs) || time.Since(began) > 0 {
			t.Fatalf("the next scan got %v after %v", err, time.Since(began))
		}
		time.Sleep(time.Hour)
		began = time.Now()
		if _, err := r.Read(badFile, StallChecks, endless); !errors.Is(err, ErrDiskHangs) || time.Since(began) > 0 {
			t.Fatalf("the same file gave %v after %v", err, time.Since(began))
		}
		if _, err := r.Read(new(int), StallChecks, long); err != nil {
			t.Fatalf("with only one file that hangs, a long read of another gave %v", err)
		}
	})
}
