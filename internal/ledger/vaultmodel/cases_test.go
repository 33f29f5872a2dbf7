package vaultmodel

import (
	"fmt"
	"testing"
)

// The verdicts.
const safe, over, two, limit, stop, refund, kept = "safe", "over cap", "two answers", "over limit", "false alarm", "bad refund", "kept twice"

func TestTheRulesAreSafe(t *testing.T) {
	check(t, "outages, lost replies, two restores, old groups live", safe, shard{cap: 3, allowance: 1, outages: true, restores: 2})
	check(t, "the same with one restore, cap 4 and allowance 2", safe, shard{cap: 4, allowance: 2, outages: true, restores: 1})
	check(t, "the allowance is lowered from the whole cap", safe, shard{cap: 3, allowance: 3, outages: true, restores: 1, lower: true})
	check(t, "an analyst's limit", safe, shard{cap: 3, allowance: 1, outages: true, restores: 1, track: limit})
	check(t, "no outage, two rollbacks with memory, a restore, one ID", safe, shard{cap: 2, restores: 1, rollbacks: 2, memory: true, track: two})
	check(t, "no outage, allowance 1, a rollback with memory, a restore", safe, shard{cap: 3, allowance: 1, restores: 1, rollbacks: 1, memory: true})
	check(t, "outage and rollback with memory pass the cap by one allowance at most", safe, shard{cap: 3, allowance: 1, outages: true, restores: 1, rollbacks: 1, memory: true, spare: 1})
	check(t, "the vault is rolled back, and nothing is restored", safe, shard{cap: 3, allowance: 1, outages: true, vaultRollback: true})
	check(t, "holds, outages, each shard restored, old groups live", safe, holds{outages: true})
	for victim := range 3 {
		check(t, fmt.Sprint("holds, no outage, a rollback with memory and a restore of shard ", victim), safe, holds{rollback: true, victim: victim})
	}
	check(t, "kept days", safe, catalog{})
	check(t, "slices", safe, sliced{cap: 3, allowance: 2})
	check(t, "slices under the default allowance", safe, sliced{cap: 3, allowance: 1, byDefault: true})
}

func TestTheKnownLimitsAreReal(t *testing.T) {
	check(t, "outage and rollback without memory", over, shard{cap: 2, allowance: 1, outages: true, rollbacks: 1})
	check(t, "outage and restore give an ID a second answer", two, shard{cap: 3, allowance: 1, outages: true, restores: 1, track: two})
	check(t, "a restore from a rolled-back vault", over, shard{cap: 2, restores: 1, vaultRollback: true})
	check(t, "outage and rollback refund a hold on a sound shard", refund, holds{outages: true, rollback: true})
}

// The simpler rules compare ceilings in place of logs, and make a load wait only for its confirmation.
func TestSimplerRulesFail(t *testing.T) {
	check(t, "a rollback without memory, the vault always up", over, shard{cap: 3, allowance: 1, outages: true, rollbacks: 1, bug: "proposal"})
	check(t, "a plain crash looks like a rollback", stop, shard{cap: 3, allowance: 1, outages: true, bug: "proposal"})
	check(t, "a load waits for the vault only to be confirmed", kept, catalog{"confirm only"})
}

func TestOtherDefencesAgainstRollbacks(t *testing.T) {
	check(t, "every boot restores, two rollbacks without memory", safe, shard{cap: 3, allowance: 1, outages: true, restores: 1, rollbacks: 2, bootRestores: true})
	check(t, "every boot restores, a rollback with memory", over, shard{cap: 2, allowance: 1, outages: true, restores: 1, rollbacks: 1, memory: true, bootRestores: true})
	check(t, "an unspendable last slice, two rollbacks", over, shard{cap: 2, allowance: 1, outages: true, rollbacks: 2, spare: 1})
}

func TestPlantedMistakesAreCaught(t *testing.T) {
	for _, bug := range []string{"advance skips the ceiling", "ceiling logged before the swap", "store ignores conditions", "restore at shipped spend", "restore keeps its first reading", "leader ignores the epoch"} {
		check(t, bug, over, shard{cap: 3, allowance: 1, outages: true, restores: 1, bug: bug})
	}
	check(t, "epoch is only a counter", over, shard{cap: 2, allowance: 1, outages: true, restores: 2, bug: "epoch is only a counter"})
	for _, bug := range []string{"vault lowered before the log", "old ceiling logged after lowering"} {
		check(t, bug, over, shard{cap: 3, allowance: 3, outages: true, restores: 1, lower: true, bug: bug})
	}
	check(t, "gap counts against no limit", limit, shard{cap: 3, allowance: 1, outages: true, restores: 1, track: limit, bug: "gap counts against no limit"})
	for _, bug := range []string{"head compared by index", "a read in place of a swap"} {
		check(t, bug, over, shard{cap: 2, rollbacks: 1, memory: true, bug: bug})
	}
	for _, bug := range []string{"new home aborts old attempt", "old home aborts new attempt", "no from another epoch", "yes from another epoch"} {
		check(t, bug, refund, holds{outages: true, bug: bug})
	}
	check(t, "restored hold is refunded", over, holds{outages: true, bug: "restored hold is refunded"})
	check(t, "yes skips the gate", over, holds{outages: true, bug: "yes skips the gate"})
	check(t, "abort skips the vault", refund, holds{rollback: true, bug: "abort skips the vault"})
	check(t, "catalog is not fenced", kept, catalog{"not fenced"})
	const hidden = "a limit ignores what can hide under a counter"
	check(t, hidden, limit, sliced{cap: 3, allowance: 1, byDefault: true, bug: hidden})
	for _, bug := range []string{"unshipped claims count by their slices", "savings forgotten before they are shipped"} {
		check(t, bug, limit, sliced{cap: 3, allowance: 2, bug: bug})
	}
}
