package upload

import (
	"cmp"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"ration/internal/apitypes"
	"ration/internal/catalog"
)

// No node keeps a list of a load's uploads. Each upload returns its parcels' names under a seal that only
// nodes can make, and the client hands them all in with the commit. So a commit can name only its own load's parcels.

func (s *Service) seal(t ticket, parcels []catalog.Parcel) []byte {
	content := catalog.EncodeParcels(parcels)
	return append(s.sealOf(t, content), content...)
}

func (s *Service) sealOf(t ticket, content []byte) []byte {
	mac := hmac.New(sha256.New, s.catalog.ReceiptKey(0)) // every node has this secret, and no client does
	mac.Write([]byte("a part of the load " + t.String() + "\n"))
	mac.Write(content)
	return mac.Sum(nil)
}

// unseal returns the parcels of some uploads, which must cover each of the load's days once.
func (s *Service) unseal(t ticket, parts [][]byte) (all []catalog.Parcel, _ error) {
	incomplete := stop(apitypes.CodeLoadIncomplete, "a commit needs the part that each of the load's uploads returned, in order of day; begin another load")
	next, parcelBytes := t.Days.First, binary.Size(catalog.Parcel{})
	for _, part := range parts {
		if len(part) < sha256.Size+parcelBytes || !hmac.Equal(part[:sha256.Size], s.sealOf(t, part[sha256.Size:])) {
			return nil, incomplete
		}
		parcels := parcelsOf(part)
		if parcels[0].Days.First != next {
			return nil, incomplete
		}
		all, next = append(all, parcels...), parcels[0].Days.Last+1
	}
	if next <= t.Days.Last {
		return nil, incomplete
	}
	slices.SortStableFunc(all, func(a, b catalog.Parcel) int { return cmp.Compare(a.FirstHash, b.FirstHash) })
	return all, nil
}

// parcelsOf reads a part whose seal has been checked.
func parcelsOf(part []byte) []catalog.Parcel { return catalog.DecodeParcels(part[sha256.Size:]) }
