package catalog

import (
	"testing"

	"ration/internal/bucket"
	"ration/internal/catalog/catalogpb"
)

func TestOnlyADatasetThatHadSeveralSendersGoesOnWithoutDeclarations(t *testing.T) {
	for want, senders := range map[string][]string{"[true true]": {"north", ""}, "[true false]": {"north"}} {
		l := newFeedLog(t)
		l.view.Release = Release050
		for _, source := range senders {
			l.load(0, source, bucket.ReplaceAll, nights(0, 0))
		}
		raise := &catalogpb.RaiseRelease{Release: uint32(Release060), BaseVersion: l.view.Arranged}
		l.apply(&catalogpb.Entry{Change: &catalogpb.Entry_RaiseRelease{RaiseRelease: raise}})
		l.equal([]bool{l.dataset().Senders.Admits("north"), l.dataset().Senders.Admits("south")}, want)
	}
}
