package segmentstore

import (
	"crypto/sha256"
	"fmt"
	"slices"

	"ration/internal/bucket"
	"ration/internal/store/segmentstore/segmentstorepb"
)

// A kind says what keeps a file alive. The numbers are on the wire.
type kind uint8

const (
	bucketFile   kind = iota // a segment, or another file that a manifest lists
	manifestFile             // named by a checkpoint
	parcelFile               // named by a load
)

var suffixes = []string{"segment", "manifest", "parcel"}

// A key names a file.
type key struct {
	name bucket.Name
	// owner is the number of a manifest's checkpoint, or the ID of a parcel's load.
	owner   uint64
	dataset uint32
	kind    kind
}

// matches reports whether data is the whole file.
func (k key) matches(data []byte) bool { return sha256.Sum256(data) == k.name }

const fileNamePattern = "%d_%d_%x.%s"

func (k key) fileName() string {
	return fmt.Sprintf(fileNamePattern, k.dataset, k.owner, k.name, suffixes[k.kind])
}

func parseFileName(text string) (k key, ok bool) {
	var name []byte
	var suffix string
	if _, err := fmt.Sscanf(text, fileNamePattern, &k.dataset, &k.owner, &name, &suffix); err != nil || !slices.Contains(suffixes, suffix) {
		return k, false
	}
	copy(k.name[:], name)
	k.kind = kind(slices.Index(suffixes, suffix))
	return k, k.fileName() == text
}

func encodeKeys(keys []key) (encoded []*segmentstorepb.Key) {
	for _, k := range keys {
		encoded = append(encoded, &segmentstorepb.Key{Kind: uint32(k.kind), Owner: k.owner, Name: k.name[:]})
	}
	return encoded
}

// decodeKeys leaves out any that this release doesn't understand.
func decodeKeys(dataset uint32, encoded []*segmentstorepb.Key) (keys []key) {
	for _, k := range encoded {
		if len(k.Name) == sha256.Size && int(k.Kind) < len(suffixes) {
			keys = append(keys, key{bucket.Name(k.Name), k.Owner, dataset, kind(k.Kind)})
		}
	}
	return keys
}

func setOf(keys []key) map[key]bool {
	set := make(map[key]bool, len(keys))
	for _, k := range keys {
		set[k] = true
	}
	return set
}

// those returns a new list of the items that pass a test.
func those[Item any](items []Item, passes func(Item) bool) (passed []Item) {
	for _, item := range items {
		if passes(item) {
			passed = append(passed, item)
		}
	}
	return passed
}

func without(keys, others []key) []key {
	isOther := setOf(others)
	return those(keys, func(k key) bool { return !isOther[k] })
}
