package audit

import (
	"errors"
	"fmt"
	"slices"

	"github.com/go-json-experiment/json" // which, unlike encoding/json, tells "cap" from "CAP"

	"ration/internal/apitypes"
	"ration/internal/budget"
	"ration/internal/day"
	"ration/internal/ledger"
	"ration/internal/privacy"
	"ration/internal/schema"
)

// history is what the catalog's changes say about the dataset and its users.
type history struct {
	schema   *schema.Schema // only its Cap and Unit
	names    []string       // of users, whose IDs count from 1
	ids      map[string]uint32
	loads    map[uint64]day.Range // by version
	datasets map[string]bool      // all that were created
	folds    folds
	loaded   day.Range // from the oldest loaded day to the newest
	// lanesFee is the millionths of its spend that each day may have written off to pay for lanes, or 0.
	lanesFee uint32
	projects projects
}

var errShare = errors.New("its patient share is out of range")

func newHistory() history {
	return history{
		datasets: map[string]bool{}, ids: map[string]uint32{budget.BuyerName: buyer}, loads: map[uint64]day.Range{},
		folds: folds{byDay: map[day.Day][]uint64{}, spared: map[uint64][]uint32{}}, loaded: day.Range{First: 1},
		projects: projects{byID: map[uint64]*project{}},
	}
}

// isLostUser is true of the number that readCharge gives to a user whom the catalog has lost. It keeps their jobs apart from their successor's.
func isLostUser(id uint32) bool { return ledger.PlaceOf(id) != id }

// userName returns the empty text for a user who was never added.
func (h *history) userName(id uint32) string {
	if id == buyer {
		return budget.BuyerName
	}
	switch place := ledger.PlaceOf(id); {
	case place == 0 || int(place) > len(h.names) || isLostUser(id) && h.projects.forkedAt == 0:
		return ""
	case isLostUser(id):
		return "the lost user in the place of " + h.names[place-1]
	}
	return h.names[id-1]
}

func (v *verifier) change(text []byte) error {
	var change apitypes.Change
	if err := json.Unmarshal(text, &change); err != nil {
		return err
	}
	v.changes = mark{v.changes.length + 1, ledger.Chain(v.changes.chain, text)}
	if change.Version != v.changes.length {
		return fmt.Errorf("it is change %d, where change %d should be", change.Version, v.changes.length)
	}
	if change.Kind == "" {
		return errors.New("it has no kind")
	}
	v.followEarlier(change)
	if change.Kind == "create_dataset" {
		v.datasets[change.Dataset] = true
	}
	if change.FoldsAll {
		v.folds.add(change.Version, v.loaded)
	}
	if err := v.projects.change(change, change.Dataset == v.dataset); err != nil {
		return err
	}
	switch ours := change.Dataset == v.dataset; {
	case change.Kind == "found" || change.Kind == "add_user":
		if change.User == "" || v.ids[change.User] != 0 {
			return fmt.Errorf("it adds nobody, or %q a second time", change.User)
		}
		v.names = append(v.names, change.User)
		v.ids[change.User] = uint32(len(v.names))
	case change.Kind == "restore" && change.Shard != nil:
		v.restores.recordedAt[restoreName{*change.Shard, change.Restores}] = change.Version
	case change.Kind == apitypes.KindRotateKey:
		return v.rotate(change)
	case ours && change.Kind == "create_dataset":
		if v.schema != nil {
			return fmt.Errorf("it creates %s a second time", v.dataset)
		}
		var declared struct {
			Cap  privacy.Cap `json:"cap"`
			Unit schema.Unit `json:"unit"`
		}
		if err := json.Unmarshal(change.Schema, &declared); err != nil {
			return err
		}
		if v.schema = (&schema.Schema{Cap: declared.Cap, Unit: declared.Unit}); declared.Unit.Column == "" {
			return errors.New("it has no unit")
		}
		if unit := v.schema.Unit; unit.Burst < 0 || unit.Burst > unit.DaysPerYear || unit.DaysPerYear > schema.YearDays {
			return fmt.Errorf("its limit on a patient's days is out of range")
		}
		return errors.Join(v.takeShare(change.Schema), v.checkCap(v.schema.Cap))
	case ours && change.Kind == "update_dataset" && v.schema != nil && change.Schema != nil:
		return v.takeShare(change.Schema)
	case ours && change.Kind == "delete_dataset": // it released nothing, so no answer may name its loads
		v.schema, v.loads, v.loaded = nil, map[uint64]day.Range{}, day.Range{First: 1}
		clear(v.projects.byID)
	case ours && change.Kind == "load_patients": // which any job on the loaded days may read
		v.loads[change.Version] = v.loaded
	case ours && slices.Contains([]string{"load", "append", "erase", "merge", "retire", "reclaim", "prepare_restore", "pay_for_lanes"}, change.Kind):
		if change.From == nil || change.To == nil {
			return fmt.Errorf("it loads no days")
		}
		if change.Kind == "pay_for_lanes" {
			v.lanesFee = change.PartsPerMillion
		}
		days := day.Range{First: *change.From, Last: *change.To}
		if v.loads[change.Version] = days; change.Kind == "load" {
			v.folds.add(change.Version, days, change.Spares...)
		}
		if change.Kind != "load" && change.Kind != "append" && change.Kind != "retire" { // which create no day
			return nil
		}
		if v.loaded.Len() == 0 {
			v.loaded = days
		}
		v.loaded = day.Range{First: min(v.loaded.First, days.First), Last: max(v.loaded.Last, days.Last)}
	}
	return nil
}

// followEarlier requires the two exports to agree on every change that both have, and a dataset that was charged then to remain.
func (v *verifier) followEarlier(change apitypes.Change) {
	at := len(v.chains)
	if v.chains = append(v.chains, shorten(v.changes.chain[:])); v.earlier == nil {
		return
	}
	was := v.earlier.chains
	switch {
	case at < len(was) && v.chains[at] != was[at] && (at == 0 || v.chains[at-1] == was[at-1]):
		v.fail(CodeRolledBack, "change %d of the catalog is not that of the earlier export", change.Version)
	case at >= len(was) && change.Kind == "delete_dataset" && change.Dataset == v.dataset && slices.ContainsFunc(v.earlier.heads, func(head mark) bool { return head.length > 0 }):
		v.fail(CodeRolledBack, "change %d deletes %s, which had charges in the earlier export", change.Version, v.dataset)
	}
}

// checkCap requires a full cap to stay within the stated (ε, δ). The order
// need not be the best one: any that was fixed in advance is sound.
func (v *verifier) checkCap(limit privacy.Cap) error {
	if limit.Rho < 1 || limit.Rho > privacy.MaxRho {
		return fmt.Errorf("its cap is out of range")
	}
	if limit == (privacy.Cap{Rho: limit.Rho}) {
		return nil
	}
	if !(limit.Order > 1 && limit.Order < 1e100 && limit.Delta > 0 && limit.Delta < 1) {
		return fmt.Errorf("its cap's order or delta is out of range")
	}
	if epsilon, _ := limit.Guarantee(limit.Rho, 1); epsilon > limit.Epsilon {
		v.fail(CodeWrongCap, "the cap of ρ = %s allows ε = %g, which is above the stated ε = %g", limit.Rho, epsilon, limit.Epsilon)
	}
	return nil
}
