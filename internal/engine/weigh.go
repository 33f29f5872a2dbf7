// Package engine answers the two questions that the planner has for an engine, before any row is read: what a scan weighs once
// it is compiled, and what it gives on made-up rows. So the planner need not know which engine will run a scan.
package engine

import (
	"ration/internal/planes"
	"ration/internal/scan"
	"ration/internal/schema"
)

// Weigh sets a scan's ProgramBytes and Instructions, on which its prices rest. It fails if the program would take more than mostBytes.
func Weigh(table *schema.Schema, s *scan.Scan, mostBytes int64) error {
	return planes.Weigh(table, s, mostBytes)
}
