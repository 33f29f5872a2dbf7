package vault

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestANodeThatIsCutOffWritesUnderANewKeyOnceItsLeaseIsOver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newHolders(t)
		remover, cutOff, removed := h.start(1), h.start(2), h.start(3)
		h.put(cutOff, "a/early")
		h.rotate(remover, Ring{}, 1, 2)
		must(remover.SyncKeys(t.Context()))
		time.Sleep(LeaseTime) // as a removal does
		h.put(cutOff, "a/late")
		h.expectRead(removed, "a/late", ErrNoKey)
		h.expectRead(remover, "a/late", nil)
	})
}
