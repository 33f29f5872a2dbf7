package budget

import (
	"fmt"
	"math"

	"ration/internal/privacy"
)

// SharedTables is the analyst that buys shared tables. Users are counted from 1, and never this far.
const SharedTables Analyst = math.MaxInt32

// SharedTablesName stands for it wherever users are named. No user can have such a name.
const SharedTablesName = "(tables)"

const (
	// defaultTablePercent is from journal/shared-tables.md.
	defaultTablePercent = 90
	// maxTablePercent leaves analysts a share, which the scheduler divides by.
	maxTablePercent = 95
	// Chosen tables leave one of lateParts of the tables' limit, which pays for the time of about
	// three measurements of late rows.
	lateParts = 32
	// MaxTableOrders bounds the declared tables, and also the chosen ones.
	MaxTableOrders = 64
)

// TablePercent returns the part of a block's cap that shared tables may spend.
func (s *Settings) TablePercent() uint32 {
	if s.GetTables() == nil || s.Tables.Percent == nil {
		return defaultTablePercent
	}
	return *s.Tables.Percent
}

// TableOrders returns the tables to buy, the most wanted first. Demand has a say only where
// anyone may be given what another's request has led to.
func (s *Settings) TableOrders() []*TableOrder {
	declared := s.GetTables().GetDeclared()
	if s.GetReuse() != Reuse_REUSE_ANYONE {
		return declared
	}
	return append(declared[:len(declared):len(declared)], s.GetTables().GetChosen()...)
}

func (t *Tables) validate() error {
	switch {
	case t.GetPercent() > maxTablePercent:
		return fmt.Errorf("shared tables may have at most %d%% of the cap", maxTablePercent)
	case len(t.GetDeclared()) > MaxTableOrders:
		return fmt.Errorf("at most %d tables may be declared", MaxTableOrders)
	}
	return nil
}

// TableLimit returns the most that shared tables may spend on a block with this cap.
func (s *Settings) TableLimit(limit privacy.Rho) privacy.Rho {
	return scale(limit, int64(s.TablePercent()), 100)
}

// ChosenLimit is the part of TableLimit that demand may choose tables for, with the declared ones.
func (s *Settings) ChosenLimit(limit privacy.Rho) privacy.Rho {
	return s.TableLimit(limit) / lateParts * (lateParts - 1)
}

// TableRoom returns what a block may still spend on tables, if they are to have at most some
// amount. They leave unspent half of what TableLimit does, even if analysts have had the other half.
func (s *Settings) TableRoom(block Block, most privacy.Rho) privacy.Rho {
	return max(0, min(most-block.Tables, block.Cap-block.Spent-block.Held-(block.Cap-s.TableLimit(block.Cap))/2))
}

// Covers reports whether a day that is age days older than the newest is to have the table.
func (o *TableOrder) Covers(age int) bool { return o.Days == 0 || age < int(o.Days) }

// TablesDue returns what such a day will spend on tables, with their late rows, if it has room.
func (s *Settings) TablesDue(limit privacy.Rho, age int) (due privacy.Rho) {
	for _, order := range s.TableOrders() {
		if order.Covers(age) {
			due = min(due+privacy.Rho(order.Cost), limit)
		}
	}
	return min(s.TableLimit(limit), due+due/(lateParts-1))
}

// afterTables returns the same part of what tables have left of a block as amount is of its cap.
func (b *Book) afterTables(amount, bought privacy.Rho) privacy.Rho {
	if bought == 0 {
		return amount
	}
	return scale(amount, int64(b.cap-bought), int64(b.cap))
}

// unlockForTables leaves as much unlocked and unused as there was before a table was charged.
func (r *run) unlockForTables(i int, cost, limit privacy.Rho) {
	r.tables[i] += cost
	r.unlocked[i] = min(limit, r.unlocked[i]+cost)
}
