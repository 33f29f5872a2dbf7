// Package shape decides how many slabs of each height a bucket has. A circuit's time follows from that shape alone,
// so the shape is all that time can tell about the bucket's patients, and it must be differentially private.
//
// The simple version sorts patients into classes by their numbers of rows, counts those in each class or above with
// noise, adds a margin, and rounds up to whole slabs. A patient then takes a lane in a slab of their class or a taller one.
//
// The real one differs because a bucket takes loads for ever, and counting everybody again after each would wear the
// noise away. So a Counter counts each patient once for each class, at the load that first brings them there, and adds
// those counts up in a binary tree. The caller keeps four invariants, without which the price does not hold:
//
//   - Each patient's highest class so far is stored, and nothing lowers it.
//   - Every change that could raise a patient is a Step of every bucket's counter, even where it changes nothing.
//   - Each such change has its own secret seed.
//   - No shape is shown for a change that could still be rolled back.
//
// All shapes together then lose a patient with k kept days at most k times ReservedShare of a day's cap.
// journal/shapes.md has the proof.
package shape
