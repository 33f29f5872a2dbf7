package table

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"
	"strconv"
	"testing"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/encoding/thrift"
	"github.com/parquet-go/parquet-go/format"
)

// Java's writer stores no bytes for the values of such a page, which is no valid Snappy stream.
func TestACompressedPageOfOnlyNulls(t *testing.T) {
	must := func(data []byte, err error) []byte {
		if err != nil {
			t.Fatal(err)
		}
		return data
	}
	type row struct {
		X *int64 `parquet:"x,optional"`
	}
	model := parquetOf(t, []row{{}, {}, {new(int64(7))}}, parquet.Compression(&parquet.Snappy))
	opened, err := parquet.OpenFile(bytes.NewReader([]byte(model)), int64(len(model)))
	if err != nil {
		t.Fatal(err)
	}
	// page encodes rows that all have one definition level.
	page := func(rows, nulls int32, level byte, values, packed []byte) []byte {
		levels := []byte{byte(rows) << 1, level}
		header := format.PageHeader{Type: format.DataPageV2}
		header.UncompressedPageSize = int32(len(levels) + len(values))
		header.CompressedPageSize = int32(len(levels) + len(packed))
		header.DataPageHeaderV2.Valid = true
		header.DataPageHeaderV2.V = format.DataPageHeaderV2{
			NumValues: rows, NumRows: rows, NumNulls: nulls, DefinitionLevelsByteLength: int32(len(levels)),
		}
		return slices.Concat(must(thrift.Marshal(new(thrift.CompactProtocol), &header)), levels, packed)
	}
	seven := binary.LittleEndian.AppendUint64(nil, 7)
	pages := slices.Concat(page(2, 2, 0, nil, nil), page(1, 0, 1, seven, must(parquet.Snappy.Encode(nil, seven))))
	metadata := opened.Metadata()
	metadata.RowGroups[0].Columns[0].MetaData.TotalCompressedSize = int64(len(pages))
	footer := must(thrift.Marshal(new(thrift.CompactProtocol), metadata))
	content := binary.LittleEndian.AppendUint32(slices.Concat([]byte(parquetMagic), pages, footer), uint32(len(footer)))

	got, err := readAll(t, string(content)+parquetMagic, "x")
	if want := []string{"1:", "2:", "3:7"}; err != nil || !slices.Equal(got, want) {
		t.Errorf("got %q, %v; want %q", got, err, want)
	}
}

func TestEveryFloat16HasASpellingOfItsOwn(t *testing.T) {
	spell := func(bits uint16) string {
		return string(appendFloat16(nil, parquet.FixedLenByteArrayValue(binary.LittleEndian.AppendUint16(nil, bits))))
	}
	for bits, want := range map[uint16]string{
		0: "0", 0x3431: "0.262", 0x5090: "36.5", 0xc000: "-2", 0x7bff: "65504", 0x7e00: "NaN",
	} {
		if got := spell(bits); got != want {
			t.Errorf("%#x: got %s, want %s", bits, got, want)
		}
	}
	const infinity = 0x7c00
	last := math.Inf(-1)
	for bits := range uint16(infinity) {
		number, err := strconv.ParseFloat(spell(bits), 64)
		if err != nil || number <= last {
			t.Fatalf("%#x is %s, after %v", bits, spell(bits), last)
		}
		last = number
	}
}
