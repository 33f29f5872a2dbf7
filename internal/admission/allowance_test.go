package admission

import (
	"testing"
	"testing/synctest"
)

func TestAFillingDiskStopsAHeavyUserLongBeforeALightOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const disk, answer = 10 << 30, 1 << 20
		c := New(Config{Cores: 2, Processors: 3, MemoryBytes: 4 << 30, StoredBytesPerDay: DefaultStoredBytesPerDay})
		free := uint64(disk)
		for c.FollowDisk(free); c.MayStore(as(t, 1)) == nil && free > 0; c.FollowDisk(free) {
			c.Stored(as(t, 1), answer)
			free -= answer
		}
		if free < disk*9/10 {
			t.Errorf("a heavy user left %d bytes of %d", free, disk)
		}
		c.FollowDisk(0)
		c.Stored(as(t, 2), answer)
		if err := c.MayStore(as(t, 2)); err != nil {
			t.Errorf("a light user: %v", err)
		}
	})
}
