package catalog

import (
	"fmt"
	"strings"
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

func TestAllOwnersViewsStayWithinTheirMemoryAndLeaveRoomForAnother(t *testing.T) {
	const mostBytes, owners = 1 << 20, 12
	l, sql, total := newLine(t), strings.Repeat("x", 10_000), 0
	save := func(user uint32, name, sql string) error {
		change := &catalogpb.ChangeViews{User: user, Save: &catalogpb.SaveView{Dataset: 1, Name: name, Sql: sql, Replace: true}}
		err := l.view.CheckRoomForViews([]*catalogpb.ChangeViews{change}, mostBytes)
		if err == nil {
			l.commit(&catalogpb.Entry{Change: &catalogpb.Entry_ChangeViews{ChangeViews: change}})
		}
		return err
	}
	for i := range 100 * owners {
		if save(uint32(1+i%owners), fmt.Sprint("v", i), sql) == nil {
			total += len(sql)
		}
	}
	if total > mostBytes || total < mostBytes*3/4 {
		t.Errorf("the views have %d bytes", total)
	}
	l.must(save(1, "v0", strings.ToUpper(sql)))
	l.must(save(owners+1, "first", sql))
}
