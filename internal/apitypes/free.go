package apitypes

// FreeJobs is a page of the jobs that one shard has answered without a charge.
type FreeJobs struct {
	Jobs   []JobName `json:"jobs"`
	Next   string    `json:"next,omitempty" doc:"Give it as after, for the shard's next page. Even an empty page can have it."`
	Shards int       `json:"shards" doc:"How many shards there are to ask."`
}

// JobName names a job among those of all analysts.
type JobName struct {
	Analyst string `json:"analyst"`
	ID      string `json:"id"`
}
