package catalog

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
)

// LoadsWithFiles returns every load whose parcels the nodes and the vault must keep: those that the
// oldest checkpoint lacks, and those that wait for a steward.
func (d *Dataset) LoadsWithFiles() []Load {
	loads := append([]Load(nil), d.LoadsAfter(d.Storage.Oldest.Version)...)
	for _, held := range d.Held {
		if held.KeepsRows(d) {
			loads = append(loads, held.Load)
		}
	}
	return loads
}

// parcelsOfRequest reads the parcels that a held load's request names. The node that held the load has checked their seals.
func parcelsOfRequest(request []byte) (all []Parcel) {
	var held struct{ Commit struct{ Parts [][]byte } }
	_ = json.Unmarshal(request, &held) // one that can't be read can't be accepted either
	for _, part := range held.Commit.Parts {
		all = append(all, DecodeParcels(part[min(len(part), sha256.Size):])...)
	}
	return all
}

// EncodeParcels returns what an upload's part has after its seal.
func EncodeParcels(parcels []Parcel) []byte {
	encoded, _ := binary.Append(nil, binary.LittleEndian, parcels) // fails only for a type without a fixed size
	return encoded
}

// DecodeParcels undoes EncodeParcels.
func DecodeParcels(encoded []byte) []Parcel {
	parcels := make([]Parcel, len(encoded)/binary.Size(Parcel{}))
	_, _ = binary.Decode(encoded, binary.LittleEndian, parcels) // there are enough bytes
	return parcels
}
