package ledger

import (
	"slices"

	"ration/internal/day"
)

// Home returns the shard that stores and decides a job that reads days.
func Home(days day.Range, shards int) int { return days.Last.Run().Shard(shards) }

// IndexShard returns the shard that lists an analyst's jobs.
func IndexShard(analyst uint32, shards int) int { return int(PlaceOf(analyst) % uint32(shards)) }

// ShardsOf returns, in order, the shards that meter days.
func ShardsOf(days day.Range, shards int) []int {
	first := days.First.Run()
	touched := make([]int, min(shards, int(days.Last.Run()-first)+1))
	for i := range touched {
		touched[i] = (first + day.Run(i)).Shard(shards)
	}
	slices.Sort(touched)
	return touched
}

// SpansShards reports whether a job on days needs more shards than its home.
func SpansShards(days day.Range, shards int) bool {
	return shards > 1 && days.First.Run() != days.Last.Run()
}

// Days returns the range between two days as messages carry them.
func Days(first, last int32) day.Range { return day.Range{First: day.Day(first), Last: day.Day(last)} }
