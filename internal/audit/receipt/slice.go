package receipt

import (
	"errors"
	"slices"
	"strconv"

	"ration/internal/canonical"
	"ration/internal/privacy"
	"ration/internal/slicing"
)

// AppendSlice appends a job's slice and the part of its cost that is on it, as receipts and exports show them.
func AppendSlice(json []byte, sliced slicing.Part) []byte {
	json = strconv.AppendUint(append(json, `{"column":`...), uint64(sliced.Slice.Column()), 10)
	json = append(sliced.Cost.Append(append(json, `,"cost":"`...)), `","values":[`...)
	for _, r := range sliced.Slice.Ranges() {
		json = strconv.AppendUint(append(json, '['), uint64(r.First), 10)
		json = append(strconv.AppendUint(append(json, ','), uint64(r.Last), 10), "],"...)
	}
	return append(json[:len(json)-1], "]}"...)
}

var errSlice = errors.New("its slice is malformed, or leaves none of the cost on the base")

// ReadSlice reads what AppendSlice wrote for a job of this cost. The value may be absent.
func ReadSlice(value canonical.Value, cost privacy.Rho) (slicing.Part, error) {
	if !value.Present() {
		return slicing.Part{}, nil
	}
	var ranges []slicing.Range
	for _, element := range value.Get("values").List() {
		ends := element.List()
		if len(ends) != 2 {
			return slicing.Part{}, errSlice
		}
		ranges = append(ranges, slicing.Range{First: uint32(ends[0].Whole(32)), Last: uint32(ends[1].Whole(32))})
	}
	slice, err := slicing.Parse([]byte(slicing.New(uint32(value.Get("column").Whole(32)), ranges...)))
	sliced := slicing.Part{Slice: slice, Cost: value.Get("cost").Rho()}
	if err != nil || !slices.Equal(slice.Ranges(), ranges) || sliced.Cost < 1 || sliced.Cost >= min(cost, privacy.MaxRho) {
		return slicing.Part{}, errSlice
	}
	return sliced, nil
}
