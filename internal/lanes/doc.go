// Package lanes compiles a cohort.Program into circuits, whose time follows from a bucket's shape and from no row.
//
// The simple version: a relation is a mask and some columns, with a fixed number of slots in each lane. No row is ever
// removed. A filter clears bits of the mask, a join has a slot for every pair, and an operator that needs an order
// sorts all slots with a network. Package total then adds the root's rows up over the lanes.
//
// The real one differs because pairs and sorts are dear. It knows two things of a relation without reading it: which
// values ascend over its slots, and how many of its rows can be alike. From those it picks a cheaper method where one
// is right, such as a fold, a running scan or a merge. journal/lanes-compiler.md has what each gains.
//
// The invariants are these:
//
//   - Every choice follows from the program, the schema and the heights. The compiler never sees a slab.
//   - A slot that the mask lacks may hold anything, and no result depends on it.
//   - Every Read is masked by its days, and the root by the anchors. So a patient who has no row on a charged day adds nothing.
//   - The totals are those of cohort.Checked, if the stored rows are within their tables' limits.
package lanes
