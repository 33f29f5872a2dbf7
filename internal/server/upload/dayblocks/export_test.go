package dayblocks

import "testing"

// CheckInShares makes the rest of a test's loads too large for a filter, and for one pass.
func CheckInShares(t *testing.T) {
	debtors, filtered := mostDebtors, mostFiltered
	mostDebtors, mostFiltered = 20, 0
	t.Cleanup(func() { mostDebtors, mostFiltered = debtors, filtered })
}
