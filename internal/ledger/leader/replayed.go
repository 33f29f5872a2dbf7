package leader

import "ration/internal/tally"

// VaultedAnswers passes on each answer that the vault must have, for a restore from this state.
func (m *Machine) VaultedAnswers(use func(tally.Key)) { m.shard.VaultedAnswers(use) }

// Progress returns the version of the catalog that the shard has logged, and its clock.
func (m *Machine) Progress() (catalogVersion uint64, clockMillis int64) {
	return m.shard.CatalogVersion(), m.shard.ClockMillis()
}
