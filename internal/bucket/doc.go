// Package bucket applies loads to the rows of one bucket, which is a range of patients' hashes.
//
// A load brings its rows in parcels ([EncodeParcel]). A [State] is the bucket after some loads:
//
//   - a number for each patient, which segments hold in place of the hash;
//   - each patient's kept days, which all tables share;
//   - each patient's class and the noisy counter of classes, if the dataset has shapes;
//   - one segment for each table and run of 28 days.
//
// [State.Apply] enforces the limits on a patient, and returns the next State. It keeps the changed
// days in memory, and shares everything else with the State before it. [State.Merge] writes the
// changes to files, and [State.Encode] then gives the manifest that lists those files.
//
// A State depends only on the loads and their order. So two nodes that apply the same loads write the
// same bytes, however often each of them merges or restarts. journal/applying-loads.md has the argument.
package bucket
