package segmentstore

import (
	"time"

	"ration/internal/bug"
	"ration/internal/stall"
	"ration/internal/store/scanning"
)

// leastBytesPerSecond is the slowest that a disk may write without counting as hung.
const leastBytesPerSecond = 1 << 20

// writeUnlessHung is write for work that a scan may wait for, so that the scan can go to another node. A write that it gives up
// goes on, and may yet name its file. Until that has ended, others fail at once, and the node confirms no erasure.
func (s *localFiles) writeUnlessHung(k key, data []byte) error {
	if s.hungWrites.Load() > 0 {
		return scanning.ErrDiskHangs
	}
	var err error
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		err = bug.Contained(func() error { return s.write(k, data) })()
	}()
	select {
	case <-ended:
		return err
	case <-time.After(stall.HungAfter + time.Duration(len(data)/leastBytesPerSecond)*time.Second):
	}
	s.hungWrites.Add(1)
	go func() {
		<-ended
		s.hungWrites.Add(-1)
	}()
	return scanning.ErrDiskHangs
}
