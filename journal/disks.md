# Empty disks, and founding

## The problem

A node could not tell a lost disk from one that was mounted late. It took the empty folder for a new disk, and the cluster moved votes and answers there.
Reinstalling every first node founded a second ledger.

## The rule

A node writes nothing into an empty folder, or in place of a missing mark, until an operator says that the disk is new. A waiting node is the same as one that
is down, which every other part allows for. Founding takes the same order with `--found`. That lies in `data_dir` until it is used, so no copy of a configuration has it.
