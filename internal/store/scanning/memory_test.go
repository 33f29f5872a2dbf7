package scanning

import (
	"runtime"
	"testing"
)

func TestAnAllocationMayBeLargerThanARegion(t *testing.T) {
	owner := new([64]byte)
	data, err := Allocate(NewMemory(2*regionBytes), owner, regionBytes+1)
	if err != nil || data[regionBytes] != 0 {
		t.Error("the last byte cannot be read:", err)
	}
	runtime.KeepAlive(owner)
}
