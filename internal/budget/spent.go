package budget

import "ration/internal/day"

// Spent is a copy of what each day of a book had spent at one moment, without its holds.
type Spent map[day.Run]runSpent

type runSpent struct{ all, wide amounts }

// CopySpent returns what each day has spent now.
func (t *blockTable) CopySpent() Spent {
	spent := make(Spent, len(t.runs))
	for _, r := range t.runs {
		var settled runSpent
		for i := range day.RunDays {
			settled.all[i], settled.wide[i] = r.used[i]-r.held[i], r.wide.spent(i)
		}
		spent[r.number] = settled
	}
	return spent
}

// ShowLaterAsHeld changes a snapshot so that whatever it has spent beyond the copy counts as held.
func (s Spent) ShowLaterAsHeld(snapshot *Snapshot) {
	for _, state := range snapshot.Runs {
		copied := s[day.Run(state.Run)]
		for i, spent := range copied.all {
			state.Held[i] = max(state.Held[i], state.Used[i]-int64(spent))
			for _, part := range [][]int64{state.Shared, state.ProjectSpent} {
				if part != nil {
					part[i] = min(part[i], int64(spent))
				}
			}
		}
		held := toAmounts(state.WideHeld)
		for i, used := range toAmounts(state.WideUsed) {
			held[i] = max(held[i], used-copied.wide[i])
		}
		state.WideHeld = held.listIfAny()
	}
}
