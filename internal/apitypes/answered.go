package apitypes

import "time"

// AnsweredJobs is a page of the jobs that one shard has answered, paid or free.
type AnsweredJobs struct {
	Jobs   []AnsweredJob `json:"jobs"`
	Next   string        `json:"next,omitempty" doc:"Give it as after, now or on another day, for the jobs that follow."`
	More   bool          `json:"more" doc:"Whether the shard has another page now. Even an empty page can have one after it."`
	Shards int           `json:"shards" doc:"How many shards there are to ask."`
}

// AnsweredJob names a job among those of all analysts.
type AnsweredJob struct {
	Analyst   string    `json:"analyst"`
	ID        string    `json:"id"`
	Free      bool      `json:"free" doc:"It was given an earlier answer, or one from shared tables."`
	Submitted time.Time `json:"submitted,omitzero"`
	Shard     int       `json:"shard"` // its home
}
