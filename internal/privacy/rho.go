// Package privacy prices noise, draws it exactly, and turns (ε, δ) caps into
// the single integer per block that the ledger meters.
//
// Spend is Rényi divergence at the dataset's one order α, divided by α. Costs
// are rounded up, caps down, and noise scales up. docs/privacy.md has the
// argument as a whole.
package privacy

import (
	"bytes"
	"fmt"
	"strconv"
)

// Rho is an amount of privacy budget in units of 1e-12.
type Rho int64

const (
	// One is ρ = 1.
	One Rho = 1e12
	// MaxRho bounds caps and costs. Nine of them can be added without overflow.
	MaxRho = 1e6 * One

	rhoPlaces = 12
)

// ParseRho reads a decimal such as 0.1 or 1e-6 exactly. Digits past the twelfth
// place round it up, as befits a cost. Zero is allowed.
func ParseRho(text string) (Rho, error) {
	amount, exact, err := parseRho(text)
	if err == nil && !exact {
		amount++
	}
	return amount, err
}

// ParseLimit is ParseRho for a cap or a limit, which is rounded down.
func ParseLimit(text string) (Rho, error) {
	amount, _, err := parseRho(text)
	return amount, err
}

func parseRho(text string) (_ Rho, exact bool, err error) {
	units, exact, ok := parseScaled(text, rhoPlaces)
	if !ok {
		return 0, false, fmt.Errorf("%.40q is not an amount of rho: write a decimal number such as 0.001", text)
	}
	return Rho(units), exact, nil
}

// Float64 returns r in whole units, for display and statistics.
func (r Rho) Float64() float64 { return float64(r) / float64(One) }

// Append writes every digit of r, without an exponent or trailing zeros.
func (r Rho) Append(text []byte) []byte {
	units := uint64(r)
	if r < 0 {
		text, units = append(text, '-'), -units
	}
	text = strconv.AppendUint(text, units/uint64(One), 10)
	fraction := units % uint64(One)
	if fraction == 0 {
		return text
	}
	// Adding One keeps the leading zeros, and its 1 becomes the point.
	point := len(text)
	text = strconv.AppendUint(text, fraction+uint64(One), 10)
	text[point] = '.'
	return bytes.TrimRight(text, "0")
}

func (r Rho) String() string { return string(r.Append(nil)) }

// MarshalJSON writes r as a plain JSON number with every digit.
func (r Rho) MarshalJSON() ([]byte, error) { return r.Append(make([]byte, 0, 24)), nil }

// UnmarshalJSON reads a JSON number as ParseLimit does. Only caps and limits come with more
// digits than MarshalJSON writes, since a cost arrives in an Ask.
func (r *Rho) UnmarshalJSON(text []byte) (err error) {
	if string(text) != "null" {
		*r, err = ParseLimit(string(text))
	}
	return err
}
