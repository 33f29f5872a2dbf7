package catalog

import "ration/internal/day"

// Only shared tables and earlier answers still ask these, and they go when those do.

// Under returns the dataset, whose schema has one revision.
func (d *Dataset) Under(int) *Dataset { return d }

// Revision is always 0.
func (l Load) Revision() int { return 0 }

// IsRetired is never true.
func (d *Dataset) IsRetired(day.Day) bool { return false }

// IsClosed is never true.
func (d *Dataset) IsClosed() bool { return false }
