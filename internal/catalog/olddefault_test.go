package catalog

import (
	"testing"

	"ration/internal/catalog/catalogpb"
)

func TestOnlyAnAllowanceThatNobodyChoseIsTheOldDefault(t *testing.T) {
	for name, test := range map[string]struct {
		proposedBy     Release
		attached       Allowance
		setAgain, want bool
	}{
		"the old default":          {Release040, Allowance{}, false, true},
		"the same, set by name":    {Release040, Allowance{}, true, false},
		"a fraction":               {Release040, Allowance{true, 100_000}, false, false},
		"unlocked, in new release": {Release050, Allowance{}, false, false},
	} {
		l := newLine(t)
		l.view.Release = Release040
		attached := draft{*l.view}
		l.must(attached.attachVault(Attachment("file:///vault", "id", test.attached), test.proposedBy))
		l.view = &attached.View
		if test.setAgain {
			l.commit(&catalogpb.Entry{Change: &catalogpb.Entry_SetAllowance{SetAllowance: test.attached.encode()}})
		}
		if got := l.view.Vault.HasOldDefault; got != test.want {
			t.Errorf("%s: HasOldDefault is %t", name, got)
		}
	}
}
