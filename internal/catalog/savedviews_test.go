package catalog

import (
	"fmt"
	"testing"

	"ration/internal/catalog/catalogpb"
)

func TestDropsOfViewsThatNeverExistedCountByTheirNames(t *testing.T) {
	l, drop := newLine(t), &catalogpb.DropViews{IfExists: true}
	for i := range 256 {
		drop.Names = append(drop.Names, &catalogpb.ViewName{Name: fmt.Sprintf("v%0249d", i)})
	}
	for range maxViewLogBytes / (256 * nameLogBytes) {
		entry := &catalogpb.Entry{Change: &catalogpb.Entry_ChangeViews{ChangeViews: &catalogpb.ChangeViews{User: 1, Drop: drop}}}
		next, err := l.view.Apply(l.numbered(entry))
		if hasCode(err, CodeTooManyViews) {
			return
		}
		l.must(err)
		l.view = next
	}
	t.Error("no drop was refused")
}
