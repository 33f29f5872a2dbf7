package segmentstore

import (
	"testing"
	"time"
)

func TestLoadsPutAMergeOffForAMinuteOrAsLongAsTheLastTook(t *testing.T) {
	for mergeTime, want := range map[time.Duration]time.Duration{
		0: 30 * time.Second, 10 * time.Second: 50 * time.Second, 45 * time.Second: time.Minute, 10 * time.Minute: 10 * time.Minute,
	} {
		if _, longest := pausesAfter(mergeTime); longest != want {
			t.Errorf("after a merge of %s, the next can be put off for %s", mergeTime, longest)
		}
	}
}
