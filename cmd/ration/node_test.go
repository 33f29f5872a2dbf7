package main

import "testing"

func TestOneThreadNeverScansAndHasACoreOfItsOwnUnlessTheMachineIsSmall(t *testing.T) {
	for name, c := range map[string]struct{ coresFlag, scansFlag, allowed, machine, threads, scans int }{
		"one core":              {0, 0, 1, 1, 2, 1},
		"four cores":            {0, 0, 4, 4, 5, 4},
		"one local node":        {4, 4, 4, 4, 5, 4},
		"one of three":          {3, 1, 4, 4, 3, 1},
		"one of two":            {4, 2, 4, 4, 4, 2},
		"a quota of four cores": {0, 0, 4, 64, 4, 3},
		"a large machine":       {0, 0, 16, 16, 16, 15},
	} {
		if threads, scans := threadsFor(c.coresFlag, c.scansFlag, c.allowed, c.machine); threads != c.threads || scans != c.scans {
			t.Errorf("%s: %d threads, of which %d scan; want %d and %d", name, threads, scans, c.threads, c.scans)
		}
	}
}
