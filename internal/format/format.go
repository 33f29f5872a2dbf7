// Package format has the error for stored data that a later release wrote. Such
// data is not damaged, so nothing may repair, move or delete it: the node stops.
package format

import (
	"errors"
	"fmt"
)

// ErrNewer is wrapped by every error for data from a later release.
var ErrNewer = errors.New("a later release of Ration wrote this data: start that release, or a newer one")

// Newer returns the error for something whose format has a number above the newest known.
func Newer(what string, number, known uint64) error {
	return fmt.Errorf("%s has format %d, and this release reads up to %d: %w", what, number, known, ErrNewer)
}
