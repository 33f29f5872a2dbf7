package apitypes

// NodeURLs lets a client that knows one node turn to the others.
type NodeURLs struct {
	URLs []string `json:"urls"`
}
