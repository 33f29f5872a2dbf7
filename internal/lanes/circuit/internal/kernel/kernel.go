// Package kernel has all the code that touches a circuit's vectors, for AVX-512, AVX2 and plain Go.
//
// The main kernel is a small machine with one accumulator. The simple version runs a list of instructions on the
// first row, then on the second, and so on. The real one runs each instruction on a tile of several rows before
// the next, with the accumulator in registers. So it pays for an instruction's dispatch once for a tile, and
// intermediate values stay in the nearest cache.
//
// No kernel branches on a vector's bits, or makes an address of them. No kernel checks a bound.
// generate_test.go writes the assembly of both instruction sets from one source.
package kernel

import "unsafe"

// A Vector has one bit of each of 512 lanes. That of lane n is bit n%64 of word n/64.
type Vector [8]uint64

// VectorBytes is the size of a Vector.
const VectorBytes = 64

// TileRows is the most rows in a tile.
const TileRows = 8

// A Set has the kernels for one kind of processor.
type Set struct {
	// Tiles runs code, which ends with End, on the rows from one up to but not including another.
	Tiles func(code *Instruction, cursors []Cursor, from, to int)
	// Sort takes rows that are stride bytes apart, each with a key of some bits. Each pair in turn changes places
	// if the first has the greater key, and a vector of exchanges says where it did.
	// Sort[n] takes only whole butterflies of n+1 levels, and may keep each one's rows in registers.
	Sort [MostLevels]func(rows *Vector, stride, bits int, pairs []Pair, exchanges *Vector)
	// Permute repeats count exchanges on other such rows. It goes forwards if step is 1, and backwards if it is −1.
	Permute [MostLevels]func(rows *Vector, stride, bits int, pairs *Pair, exchanges *Vector, count, step int)
	// Lookup turns each of some rows of bits vectors into a row of results, by a program that uses a table
	// as its memory. The table starts with zeros and ones, and then has each bit inverted and as it is.
	//
	// The program names vectors by their offsets in bytes. It has the number of further vectors, and for each
	// the a, b and c that give a&b ^ c. Then comes the number of results. Each is the exclusive or of some
	// products, some long products and some terms, and each of those lists starts with its length. A product is
	// the a, b and c of a&b&c, and a long one has five factors.
	// A term is a, b, n and then 4n names, with n at least 1. It stands for a & b & the exclusive or of the names.
	Lookup func(program *uint32, table, in, out *Vector, bits, rows int)
}

// A Pair is the positions of two rows.
type Pair [2]int32

// MostLevels bounds those of a butterfly.
const MostLevels = 3

// Butterfly appends the pairs of a butterfly on 2^levels rows, from first on and step apart. Each level pairs the halves of what the one before left.
func Butterfly(pairs []Pair, levels, first, step int) []Pair {
	for half := 1 << (levels - 1); half > 0; half /= 2 {
		for i := range 1 << levels {
			if i&half == 0 {
				pairs = append(pairs, Pair{int32(first + i*step), int32(first + (i+half)*step)})
			}
		}
	}
	return pairs
}

// ButterflyPairs returns how many pairs so many levels have.
func ButterflyPairs(levels int) int { return levels << levels / 2 }

func forAllLevels[Kernel any](k Kernel) [MostLevels]Kernel { return [...]Kernel{k, k, k} }

// A Cursor says where rows lie. Row r of a tile that starts at row t is at Origin + Offset + t×Advance + r×Stride bytes.
// So Advance equals Stride for a column, and is 0 for memory that each tile uses anew.
type Cursor struct {
	Origin                  unsafe.Pointer
	Offset, Advance, Stride int
	tile                    uintptr // where the assembly's current tile starts
}

// CursorScale is the size of a Cursor in words, so that the assembly finds one without multiplying.
const CursorScale = uint16(unsafe.Sizeof(Cursor{}) / 8)

// An Instruction has up to two operands, X and Y. Each is some bytes past the rows of a cursor.
type Instruction struct {
	Op               Op
	XCursor, YCursor uint16 // each is CursorScale times a position
	X, Y             uint32
}

// An Op says what an instruction does to each row of the accumulator.
type Op uint32

const (
	// The operations below Store are the gates. Each is the Table of a function of the accumulator, X and Y,
	// and must be Canonical.
	Load        = Op(B)
	Invert      = Op(^A)
	Store    Op = 256 // copies the accumulator to X
	Count    Op = 257 // adds, to the words of the one vector Y, the bits that the accumulator shares with X
	Previous Op = 258 // moves each row to the next; the one vector Y gives the first, and takes the last
	Prefetch Op = 259 // asks for TileRows rows of X, however few the tile has; they need not exist
	End      Op = 260
	// SwapLanes+n exchanges the lanes whose numbers differ only in bit n. X must mark the lanes that have that bit.
	SwapLanes Op = 261
	// Running+n is RunningTables[n] of the result one row earlier, X and the accumulator.
	// The one vector Y has the result before the tile, and takes that of its last row.
	Running Op = SwapLanes + LaneBits
	// Fold+n replaces the one vector Y, row after row, by FoldTables[n] of Y, the accumulator and X.
	Fold = Running + Op(len(RunningTables))
	// NearStart, then a Near for each bit of a key from the lowest on, and then NearEnd take a mask in the accumulator. They leave
	// the rows whose key, less that of the mask's last earlier row, is over a limit. Near has a bit of the key in X, and that of
	// the mask's last row before the tile in the one vector Y. They may overwrite the NearTiles after the first cursor's first tile.
	NearStart = Fold + Op(len(FoldTables))
	NearEnd   = NearStart + 1
	Near      = NearEnd + 1 // plus NearLimit if the limit has the bit, and NearInverted if the key has the opposite of X
	ops       = Near + NearLimit + NearInverted + 1
)

// What may be added to Near.
const NearLimit, NearInverted = 1, 2

// NearTiles hold the borrows and the excesses, where there are too few registers.
const NearTiles = 2

// LaneBits is the number of bits in a lane's number.
const LaneBits = 9

// RunningTables are the functions of running or, last and parity, with B and C as they are and inverted.
var RunningTables = [...]Table{
	A&^B | C, A&B | C, A&^B | ^C, A&B | ^C,
	B&C | A&^B, C&^B | A&B, B&^C | A&^B, ^B&^C | A&B,
	A&^B ^ C, A&B ^ C, A&^B ^ ^C, A&B ^ ^C,
}

// FoldTables are the functions of any and last, with C as it is and inverted.
var FoldTables = [...]Table{A | B&C, A | B&^C, B&C | A&^B, B&^C | A&^B}
