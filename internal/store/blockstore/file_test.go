package blockstore

import "testing"

func TestUnsealCatchesAnyChange(t *testing.T) {
	k := key{1, -2, 3}
	file := seal(k, []byte("rows"))
	if block, err := unseal(k, file); err != nil || string(block) != "rows" {
		t.Fatalf("got %q, %v", block, err)
	}
	for _, other := range []key{{2, -2, 3}, {1, 2, 3}, {1, -2, 4}} {
		if _, err := unseal(other, file); err == nil {
			t.Errorf("the file passed for %v", other)
		}
	}
	for i := range file {
		_, cut := unseal(k, file[:i])
		file[i] ^= 0x10
		if _, flipped := unseal(k, file); cut == nil || flipped == nil {
			t.Errorf("at byte %d: cut %v, flipped %v", i, cut, flipped)
		}
		file[i] ^= 0x10
	}
}
