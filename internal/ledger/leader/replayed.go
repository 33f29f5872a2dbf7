package leader

import "ration/internal/tally"

// VaultedAnswers passes on each answer that the vault must have, for a restore from this state.
func (m *Machine) VaultedAnswers(use func(tally.Key)) { m.shard.VaultedAnswers(use) }
