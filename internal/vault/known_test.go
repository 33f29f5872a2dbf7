package vault

import "testing"

func TestKnownANodeThatIsCutOffWritesUnderTheOldKeyUntilItLooks(t *testing.T) {
	h := newHolders(t)
	remover, cutOff, removed := h.start(1), h.start(2), h.start(3)
	h.rotate(remover, Ring{}, 1, 2)
	h.put(remover, "a/new")
	h.put(cutOff, "a/late")
	if _, _, err := removed.Get(t.Context(), "a/late"); err != nil {
		t.Fatal("the bug has gone, so take it out of the README's known issues")
	}
	t.Skip("KNOWN BUG: a removed node reads a file that was written after its removal")
}
