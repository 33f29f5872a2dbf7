package budget

import (
	"fmt"
	"math"
	"slices"

	"ration/internal/day"
	"ration/internal/privacy"
)

// Buyer is the analyst whose jobs buy shared tables. Users are counted from 1, and never this far.
const Buyer Analyst = math.MaxInt32

// BuyerName stands for it wherever users are named. No user can have such a name.
const BuyerName = "(shared tables)"

const (
	// MaxSharedPercent is the most of a day's cap that shared tables may spend. A new dataset allows that much.
	MaxSharedPercent = 80
	// MaxOrders bounds the declared shared tables, and also the chosen ones.
	MaxOrders = 64
	// Demand chooses a shared table only if it answers jobs of LeastSharers analysts. One that fits a few one-off questions answers no later one.
	LeastSharers = 5
)

func (s *Sharing) validate() error {
	switch {
	case s.GetPercent() > MaxSharedPercent:
		return fmt.Errorf("shared tables may have at most %d%% of the cap", MaxSharedPercent)
	case len(s.GetDeclared()) > MaxOrders:
		return fmt.Errorf("at most %d shared tables may be declared", MaxOrders)
	}
	return nil
}

// FollowsDemand reports whether analysts' requests choose shared tables. They do only where
// anyone may be given what another's request has led to.
func (s *Settings) FollowsDemand() bool {
	return s.GetReuse() == Reuse_REUSE_ANYONE && s.GetSharing().GetPercent() > 0
}

// Orders returns the shared tables to buy, the declared ones first.
func (s *Settings) Orders() []*Order {
	if !s.FollowsDemand() {
		return s.GetSharing().GetDeclared()
	}
	return slices.Concat(s.Sharing.Declared, s.Sharing.Chosen)
}

// SharedLimit returns the most that shared tables may spend on a day with this cap.
func (s *Settings) SharedLimit(dayCap privacy.Rho) privacy.Rho {
	return scale(dayCap, int64(s.GetSharing().GetPercent()), 100)
}

// Covers reports whether the order is for a day, given the dataset's newest.
func (o *Order) Covers(of, newest day.Day) bool {
	if o.FirstDay != nil {
		return of >= day.Day(*o.FirstDay)
	}
	age := int(newest - of)
	isUnread := func(ages *Ages) bool { return int(ages.First) <= max(0, age) && age <= int(ages.Last) }
	return (o.Days == 0 || age < int(o.Days)) && !slices.ContainsFunc(o.Unread, isUnread)
}

// CoversAny reports whether the order is for one of some days.
func (o *Order) CoversAny(days day.Range, newest day.Day) bool {
	for of := days.Last; of >= days.First; of-- {
		if o.Covers(of, newest) {
			return true
		}
	}
	return false
}

// SharedDue returns what a day is to spend on shared tables.
func (s *Settings) SharedDue(dayCap privacy.Rho, of, newest day.Day) (due privacy.Rho) {
	limit := s.SharedLimit(dayCap)
	for _, order := range s.Orders() {
		if order.Covers(of, newest) {
			due = min(due+privacy.Rho(order.Cost), limit)
		}
	}
	return due
}

// Warranted returns the most that chosen shared tables may have spent on a day that is age days older than the newest.
func (s *Sharing) Warranted(age int) (most privacy.Rho) {
	if len(s.GetWarrants()) == 0 {
		return privacy.MaxRho
	}
	for _, warrant := range s.Warrants {
		if age < int(warrant.Days) {
			most = privacy.Rho(warrant.Cost)
		}
	}
	return most
}

// notePurchase leaves as much unlocked and unused as there was before a shared table was charged.
func (r *run) notePurchase(i int, cost, dayCap privacy.Rho) {
	r.shared[i] += cost
	r.unlocked[i] = min(dayCap, r.unlocked[i]+cost)
}

// OldestTotals returns the oldest version of the data whose shared tables and answers are still in use, given the last erasure and catalog.Dataset.OldestTotals.
// Earlier releases sent the shards a horizon that ignored the steward's choice.
func (s *Settings) OldestTotals(lastErasure, horizon uint64) uint64 {
	if s.GetSharing().GetSurvivesErasures() {
		return horizon
	}
	return lastErasure
}
