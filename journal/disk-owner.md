# A data folder names its owner

A node used to take any data that it found as its own. Now an empty file in `data_dir` names the cluster and the node, and is checked before
anything is opened. The name holds it all, so it cannot be torn or lose a bit, and needs no block on a full disk.

A mismatch stops the node. Setting the data aside and going on was the other way, but after a second `init` that would found a fresh ledger
on every node at once, and hide the mistake.

## Data from earlier releases

Nothing in it is tied to the cluster's keys. The catalog's first entry is only in the configuration, and later ones don't refer to it.

| Evidence | Verdict |
|---|---|
| Adopt whatever names no owner | Leaves the bug open for the very clusters that are being upgraded. |
| The data is younger than the `init` | Rests on two machines' clocks, and passes a later trial cluster. |
| The mark names the data's disk | Shows that they ran together, unless a new configuration was copied in beside the old marks. |
| **That, and an `identity.json` as old as the mark** | Chosen. A new one has format 2. |

A mark of format 2 is written only after a claim, so it serves too, for a folder that has lost its name. With no proof the node exits, and says
which file an operator who is sure may create. One hole stays: a second `init` *of an earlier release*, copied in beside the old marks.

My first test for "has data" counted any entry in the four folders. That refused mount points with `lost+found`, and two tests' obstacles. Only files count now.
