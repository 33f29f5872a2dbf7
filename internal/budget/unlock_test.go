package budget

import (
	"math"
	"testing"
)

func TestStepsAreBoundedAndAppliedOnce(t *testing.T) {
	b := openBook(1600, nil)
	unlocked := func() int { return int(b.Blocks(days(0, 0))[0].Unlocked) }
	step := &Step{Number: 5, Unlocked: []int64{math.MaxInt64}}
	if !b.Unlock(step) || b.Unlock(step) || b.Unlock(&Step{Number: 4, Unlocked: step.Unlocked}) || b.Unlock(nil) || unlocked() != 101 {
		t.Errorf("unlocked %d of 1600 in one step", unlocked())
	}
	if b.Unlock(&Step{Number: 6, Unlocked: []int64{-1}}); unlocked() != 101 {
		t.Errorf("a step lowered what is unlocked to %d", unlocked())
	}
}

func TestUnlockEarlyIsAFloor(t *testing.T) {
	b := openBook(1000, nil)
	for _, parts := range []uint32{500_000, 500_000, 100_000} {
		b.UnlockEarly(days(1, 1), parts)
	}
	b.UnlockEarly(days(2, 2), math.MaxUint32)
	if blocks := b.Blocks(days(0, 2)); blocks[0].Unlocked != 0 || blocks[1].Unlocked != 500 || blocks[2].Unlocked != 1000 {
		t.Errorf("got %+v", blocks)
	}
}
