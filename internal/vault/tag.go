package vault

import (
	"crypto/sha256"
	"encoding/hex"
	"strconv"
	"strings"

	"ration/internal/vault/register"
)

// A Tag names one content of a file, for a later Swap. Only this file makes one, and so none that a store gives can be taken for Absent.
type Tag struct{ text string }

// Absent is the Tag of a file that does not exist.
var Absent Tag

// unswappable is the Tag of each file in three stores that is no register.
var unswappable = Tag{"fixed"}

func tagOf(data []byte) Tag {
	sum := sha256.Sum256(data)
	return Tag{hex.EncodeToString(sum[:])}
}

func tagOfRegister(tag register.Tag) Tag { return Tag{strconv.FormatUint(uint64(tag), 16)} }

// tagOfS3 fails for a reply that has no ETag, as a gateway's page has none.
func tagOfS3(etag string) (Tag, error) {
	if strings.Trim(etag, `" `) == "" {
		return Absent, errNotS3
	}
	return Tag{etag}, nil
}

// String is empty only for Absent.
func (t Tag) String() string { return t.text }

// ParseTag undoes String.
func ParseTag(text string) Tag { return Tag{text} }
