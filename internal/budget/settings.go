package budget

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"ration/internal/privacy"
)

// The scheduling policies. All but the first are published baselines.
const (
	PolicyFair      = "fair"
	PolicyFirstCome = "first-come"
	PolicyDPFN      = "dpf-n"
	PolicyDPFT      = "dpf-t"
	PolicyDPack     = "dpack"
)

// Policies lists the values of Settings.Policy, the default first.
var Policies = []string{PolicyFair, PolicyFirstCome, PolicyDPFN, PolicyDPFT, PolicyDPack}

const (
	// OrdinaryWeight is the weight of an analyst whom the steward gave none.
	OrdinaryWeight = 100
	// MaxWeight is a hundred times the ordinary one.
	MaxWeight = 100 * OrdinaryWeight

	defaultHorizonDays = 1100
	maxHorizonDays     = 36500
	realDaySeconds     = 24 * 60 * 60
	defaultArrivals    = 1000
	defaultUnlockDays  = 365
)

// DefaultSettings returns the settings of a new dataset, spelled out.
func DefaultSettings() *Settings {
	return &Settings{Policy: PolicyFair, HorizonDays: defaultHorizonDays, DaySeconds: realDaySeconds}
}

// Validate says what is wrong with s, in words for the steward.
func (s *Settings) Validate() error {
	if !slices.Contains(Policies, s.PolicyName()) {
		return fmt.Errorf("there is no policy %q: choose one of %s", s.GetPolicy(), strings.Join(Policies, ", "))
	}
	if s.GetHorizonDays() > maxHorizonDays {
		return fmt.Errorf("the horizon may be at most %d days", maxHorizonDays)
	}
	if s.GetDaySeconds() > realDaySeconds {
		return fmt.Errorf("a day may last at most %d seconds", realDaySeconds)
	}
	if _, known := Reuse_name[int32(s.GetReuse())]; !known {
		return fmt.Errorf("there is no reuse scope %d", s.GetReuse())
	}
	for _, weight := range s.GetWeights() {
		if weight == 0 || weight > MaxWeight {
			return fmt.Errorf("a weight must be from %v to %v times an ordinary analyst's", 1.0/OrdinaryWeight, MaxWeight/OrdinaryWeight)
		}
	}
	lowest := s.GetDefaultLimit()
	for _, limit := range s.GetLimits() {
		lowest = min(lowest, limit)
	}
	if lowest < 0 {
		return fmt.Errorf("a limit cannot be negative")
	}
	return s.GetSharing().validate()
}

// PolicyName returns the policy in force.
func (s *Settings) PolicyName() string { return cmp.Or(s.GetPolicy(), PolicyFair) }

// PolicyParameter returns the parameter in force for a baseline policy.
func (s *Settings) PolicyParameter() int {
	if s.GetPolicy() == PolicyDPFN {
		return int(cmp.Or(s.GetParameter(), defaultArrivals))
	}
	return int(cmp.Or(s.GetParameter(), defaultUnlockDays))
}

// Horizon returns the horizon in force, in days.
func (s *Settings) Horizon() int { return int(cmp.Or(s.GetHorizonDays(), defaultHorizonDays)) }

// DayMillis returns the length of the scheduler's day.
func (s *Settings) DayMillis() int64 { return 1000 * int64(cmp.Or(s.GetDaySeconds(), realDaySeconds)) }

// Paced reports whether blocks unlock step by step and not all at once.
func (s *Settings) Paced() bool { return !s.GetImmediate() && s.GetPolicy() != PolicyFirstCome }

// Weight returns an analyst's weight, in percent.
func (s *Settings) Weight(analyst Analyst) int64 {
	return int64(cmp.Or(s.GetWeights()[uint32(analyst)], OrdinaryWeight))
}

// Limit returns the most that an analyst may spend on one block, if the
// steward has set that.
func (s *Settings) Limit(analyst Analyst) (limit privacy.Rho, limited bool) {
	if own, named := s.GetLimits()[uint32(analyst)]; named {
		return privacy.Rho(own), true
	}
	return privacy.Rho(s.GetDefaultLimit()), s != nil && s.DefaultLimit != nil
}

// totalWeight returns the sum of all analysts' weights.
func (s *Settings) totalWeight() int64 {
	total := OrdinaryWeight * max(0, int64(s.GetAnalysts())-int64(len(s.GetWeights())))
	for _, weight := range s.GetWeights() {
		total += int64(weight)
	}
	return total
}
