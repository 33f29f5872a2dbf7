// Package total computes the one aggregate of a cohort program that crosses patients.
//
// The simple version: a relation's rows become the derived table, and the scan's filter, its keys and the limits on
// a patient leave a mask. Each measure gives each row an unsigned amount, which is 1 for a count. The machine counts
// the set bits of the amounts, cell by cell, and Finish weighs those counts by their powers of two.
//
// The real one counts all measures with the same cells at once, and first folds each patient's rows where that is cheaper.
//
// The invariants are these:
//
//   - The result is exactly that of package cohort.
//   - Every choice of method follows from the program, the ranges and the numbers of slots.
//   - Finish neither branches on a count nor makes an address of one.
package total
