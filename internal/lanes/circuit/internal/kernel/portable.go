package kernel

import (
	"math/bits"
	"unsafe"
)

// Portable is the kernels in plain Go.
var Portable = Set{tilesGo, forAllLevels(sortGo), forAllLevels(permuteGo), lookupGo}

func (v *Vector) plus(bytes int) *Vector { return (*Vector)(unsafe.Add(unsafe.Pointer(v), bytes)) }

// An operand is where an instruction finds the rows of one tile.
type operand struct {
	first  *Vector
	stride int
}

func (o operand) row(r int) *Vector { return o.first.plus(r * o.stride) }

func tilesGo(code *Instruction, cursors []Cursor, from, to int) {
	var tile [TileRows]Vector
	var near nearState
	for ; from < to; from += TileRows {
		acc := tile[:min(TileRows, to-from)]
		for in := code; in.Op != End; in = (*Instruction)(unsafe.Add(unsafe.Pointer(in), unsafe.Sizeof(*in))) {
			x, y := &cursors[in.XCursor/CursorScale], &cursors[in.YCursor/CursorScale]
			if in.Op == Prefetch {
				continue
			}
			first := operand{(*Vector)(unsafe.Add(x.Origin, int(in.X)+x.Offset+from*x.Advance)), x.Stride}
			second := operand{(*Vector)(unsafe.Add(y.Origin, int(in.Y)+y.Offset+from*y.Advance)), y.Stride}
			if in.Op >= NearStart {
				near.execute(in.Op, acc, first, second.first)
			} else {
				execute(in.Op, acc, first, second)
			}
		}
	}
}

// A nearState has, for the bits so far, each row's borrow in the subtraction, and whether its difference is over the limit.
type nearState struct{ borrows, excesses [TileRows]Vector }

func (s *nearState) execute(op Op, acc []Vector, key operand, last *Vector) {
	switch op {
	case NearStart:
		*s = nearState{}
	case NearEnd:
		copy(acc, s.excesses[:])
	default:
		limit, inverted := -uint64((op-Near)&NearLimit), -uint64((op-Near)/NearInverted)
		for r := range acc {
			for w, word := range key.row(r) {
				differs, borrow, excess := word^last[w], s.borrows[r][w], s.excesses[r][w]
				s.excesses[r][w] = excess&(differs^borrow) | (excess|(differs^borrow))&^limit
				s.borrows[r][w] = differs&(last[w]^inverted) | borrow&^differs
				last[w] ^= differs & acc[r][w]
			}
		}
	}
}

func execute(op Op, acc []Vector, x, y operand) {
	for r := range acc {
		switch a := &acc[r]; {
		case op == Load:
			*a = *x.row(r)
		case op < Store:
			gate(Table(op), a, a, x.row(r), y.row(r))
		case op == Store:
			*x.row(r) = *a
		case op == Count:
			for w, word := range x.row(r) {
				y.first[w] += uint64(bits.OnesCount64(a[w] & word))
			}
		case op == Previous:
			*a, *y.first = *y.first, *a
		case op < Running:
			swapLanes(a, x.row(r), int(op-SwapLanes))
		case op >= Fold:
			gate(FoldTables[op-Fold], y.first, y.first, a, x.row(r))
		default:
			gate(RunningTables[op-Running], a, y.first, x.row(r), a)
			*y.first = *a
		}
	}
}

func swapLanes(a, upper *Vector, bit int) {
	for w, word := range *a {
		if bit < 6 {
			a[w] = word<<(1<<bit)&upper[w] | word>>(1<<bit)&^upper[w]
		} else {
			a[w^1<<(bit-6)] = word
		}
	}
}

func exchange(a, b, where *Vector) {
	for w, word := range where {
		change := (a[w] ^ b[w]) & word
		a[w], b[w] = a[w]^change, b[w]^change
	}
}

func sortGo(rows *Vector, stride, bits int, pairs []Pair, exchanges *Vector) {
	for p, pair := range pairs {
		first, second := unsafe.Slice(rows.plus(int(pair[0])*stride), bits), unsafe.Slice(rows.plus(int(pair[1])*stride), bits)
		var greater Vector
		for bit := range first {
			a, b := &first[bit], &second[bit]
			for w := range greater {
				greater[w] ^= (a[w] ^ b[w]) & (a[w] ^ greater[w])
			}
		}
		for bit := range first {
			exchange(&first[bit], &second[bit], &greater)
		}
		*exchanges.plus(p * VectorBytes) = greater
	}
}

func permuteGo(rows *Vector, stride, bits int, pairs *Pair, exchanges *Vector, count, step int) {
	for p := range count {
		pair := (*Pair)(unsafe.Add(unsafe.Pointer(pairs), p*step*int(unsafe.Sizeof(*pairs))))
		for bit := range bits {
			row := rows.plus(bit * VectorBytes)
			exchange(row.plus(int(pair[0])*stride), row.plus(int(pair[1])*stride), exchanges.plus(p*step*VectorBytes))
		}
	}
}

func lookupGo(program *uint32, table, in, out *Vector, bits, rows int) {
	read := 0
	number := func() int {
		read++
		return int(*(*uint32)(unsafe.Add(unsafe.Pointer(program), 4*(read-1))))
	}
	vector := func() *Vector { return table.plus(number()) }
	written := 0
	for row := range rows {
		read = 0
		made := 0
		next := func() *Vector {
			made++
			return table.plus((made - 1) * VectorBytes)
		}
		*next() = Vector{}
		gate(^A, next(), table, table, table)
		for bit := range bits {
			x := in.plus((row*bits + bit) * VectorBytes)
			gate(^A, next(), x, x, x)
			*next() = *x
		}
		for range number() {
			gate(A&B^C, next(), vector(), vector(), vector())
		}
		for range number() {
			var result Vector
			for range number() {
				a, b, c := vector(), vector(), vector()
				for w := range result {
					result[w] ^= a[w] & b[w] & c[w]
				}
			}
			for range number() {
				a, b, c, d, e := vector(), vector(), vector(), vector(), vector()
				for w := range result {
					result[w] ^= a[w] & b[w] & c[w] & d[w] & e[w]
				}
			}
			for range number() {
				a, b, sum := vector(), vector(), Vector{}
				for range number() {
					p, q, r, s := vector(), vector(), vector(), vector()
					for w := range sum {
						sum[w] ^= p[w] ^ q[w] ^ r[w] ^ s[w]
					}
				}
				for w := range sum {
					result[w] ^= a[w] & b[w] & sum[w]
				}
			}
			*out.plus(written * VectorBytes) = result
			written++
		}
	}
}
