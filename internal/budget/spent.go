package budget

import "ration/internal/day"

// Spent is a copy of what each day of a book had spent at one moment, without its holds.
type Spent map[day.Run]amounts

// CopySpent returns what each day has spent now.
func (b *Book) CopySpent() Spent {
	spent := make(Spent, len(b.runs))
	for _, r := range b.runs {
		settled := r.used
		for i, held := range r.held {
			settled[i] -= held
		}
		spent[r.number] = settled
	}
	return spent
}

// ShowLaterAsHeld changes a snapshot so that whatever it has spent beyond the copy counts as held.
func (s Spent) ShowLaterAsHeld(snapshot *Snapshot) {
	for _, state := range snapshot.Runs {
		for i, spent := range s[day.Run(state.Run)] {
			state.Held[i] = max(state.Held[i], state.Used[i]-int64(spent))
			if state.Shared != nil {
				state.Shared[i] = min(state.Shared[i], int64(spent))
			}
		}
	}
}
