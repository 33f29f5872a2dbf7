// Package circuit builds and runs computations whose calls and addresses follow from no data.
//
// The simple version: a Value is a table of unsigned numbers, with some rows and some bits, in each of 512 lanes.
// A Builder records gates over Values, and Build turns the record into a Circuit. A Machine runs the Circuit
// on the Planes of one slab, and adds counts of set bits to Totals. Nothing else leaves the Machine.
//
// The invariants are these:
//
//   - A Value holds no data. It names wires, so the code that builds a circuit can't branch on a row.
//   - Which kernels run, in which order and on which addresses, follows from the Circuit alone.
//   - No kernel branches on a vector's bits, or makes an address of them.
//   - Lanes meet only in Totals.
//
// A value with one row stands for any number of equal rows. Other values that meet must have equally many rows.
// A value may have no bits, which is the number 0, and no rows. Constants, views and inversions cost nothing.
// Equal gates are computed once, and gates that no total needs are dropped, bit by bit.
// Operands that don't fit each other are a bug in the caller, and panic.
//
// Build drops dead gates and fuses small ones (prune.go), puts the rest into passes over rows (schedule.go), lays out
// the values that cross between passes (scratch.go), and turns each pass into instructions (pass.go).
package circuit
