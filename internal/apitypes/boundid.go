package apitypes

import (
	"crypto/sha256"
	"encoding/hex"
	"net/http"
	"strings"

	"ration/internal/day"
)

// A bound ID is a job ID that ends in a hash of its request's days and SQL. Those decide which shard is
// the job's home, so every request that fits a bound ID goes to one shard, and that shard accepts only one.
// An ID of any other form can be accepted by two shards that cannot reach each other.

const (
	bindingMark   = "-binds-"
	bindingDigits = 16
)

// BindID returns the bound ID that starts with name. The request is as it is sent: an end of the
// range that is left to the query's WHERE counts as empty text.
func BindID(name string, request JobRequest) string {
	var text []byte
	for _, end := range []day.Day{request.From, request.To} {
		if end != FromWhere {
			text = end.Append(text)
		}
		text = append(text, '\n')
	}
	hash := sha256.Sum256(append(text, request.SQL...))
	return name + bindingMark + hex.EncodeToString(hash[:bindingDigits/2])
}

// CheckBinding refuses a request under an ID that is bound to another.
func CheckBinding(id string, request JobRequest) error {
	if IsBound(id) && id != BindID(nameIn(id), request) {
		return Errorf(http.StatusConflict, CodeIDReused, "This ID was made for a different request. Repeat its sql, from and to exactly, or use a new ID.")
	}
	return nil
}

// IsBound reports whether an ID has the form that BindID gives.
func IsBound(id string) bool {
	hash, marked := strings.CutPrefix(id[len(nameIn(id)):], bindingMark)
	return marked && len(hash) == bindingDigits && strings.Trim(hash, "0123456789abcdef") == ""
}

func nameIn(id string) string { return id[:max(0, len(id)-len(bindingMark)-bindingDigits)] }
