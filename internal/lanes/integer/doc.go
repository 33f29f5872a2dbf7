// Package integer computes a cohort program's expressions, and a scan's filters and keys, as circuits.
//
// The simple version: an Int is a public least value, the bits of each slot's distance from it, and one more
// bit that marks NULL. Every operation first works out its result's range, and then computes just the bits
// that the range needs, modulo a power of two. So there are no signs, and adding a constant only moves the range.
//
// The invariants are these:
//
//   - An Int has exactly the bits that its range needs, and its range is no wider than cohort.Check finds.
//   - A slot that is NULL, or that the caller masks, may hold any bits, even a number outside the range.
//     No slot's result depends on another slot, so such bits harm nothing.
//   - Which gates are recorded follows from the expressions and the ranges alone.
package integer
