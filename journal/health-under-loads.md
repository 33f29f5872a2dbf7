# Health and removals under steady loads

## The problem

`ration status --wait` and `ration cluster remove` needed one moment at which every node had checked the newest load, no large load was unmerged, and no answer was on its way to a keeper.
Under steady traffic there may be none. The fault tests had been made to overlook those problems.

## Options

| Option | Why not, or why |
|---|---|
| Overlook work that is under some seconds old | `ration load` and then `ration status --wait` would no longer show that the load has all its copies. |
| Pause loads during a removal | A removal can wait for an hour. |
| A new state of a node, in which no load counts its copies | It is exact, but needs a new kind of entry, and so would not work during an upgrade. |
| **Fix what is waited for when the wait begins** | It needs no stored format, and a plain status stays as strict as it was. |

## The design

Each node reports a version of the catalog up to which it is *whole*: a round of maintenance at that version or later knew every manifest and lacked no file, and the large loads up to it are merged. If a file of that round goes missing, the node is whole up to nothing.
It also reports when it last began a round that handed over every answer which it held for others.

A wait names the newest version that it saw once every active node was ready. For a node that is whole up to that version, and up to the last change of nodes, the status overlooks later copying and merging. It never overlooks a fault of a disk.

## Why a removal loses no rows

1. Every active node is whole up to the last change of nodes, so it has its share of all that the leaving node had by then.
2. Each live file of a later version V is then found on enough active nodes to confirm a write. The leaving node is not active. Copies of parcels and of the latest merges count only once they are checked and synced, as for a load.
3. The catalog refuses the removal if a load or a merge was committed after V, and refuses a later one whose copies were counted before the removal. Both rules are older than this change.

Step 2 comes last, and is repeated for the files that arrive during it. So only a load that ends during the removal's own commit makes the command try again. With `--lose blocks`, steps 2 and 3 hold nothing up.

A removal also overlooks the answers that the leaving node took in the last 10 seconds, in the place of a slow keeper. Each was confirmed with a second copy, and each that the ledger lists is looked for on the other nodes.

## What is left

- A plain `ration status` under steady large loads still says that one is to be merged, which is true.
- A node that is slow keeps the cluster unhealthy. It holds up a removal only if its disk of rows hangs.
- A node of 0.4.0 reports no such version, and is judged as before.

## The pause before a merge

Under steady loads the next merge waited five times as long as the last one took, and a wait for health needs that merge. So health could take seven merges' time. On four cores, merges in `test/together` took up to 7 s and waits up to 35 s.
Beside a whole CI at a load of 150 on 32 cores, its waits for health took 150 to 190 s, and with three clusters on four cores two passed the 300 s that it allows.

The pause is now at most a minute, or the last merge's time if that is longer. By calculation, a merge of 45 s gives a wait of 150 s where it gave 315, and nothing changes for merges of up to 12 s.

| Option | Why not |
|---|---|
| A fixed minute | A history whose merges take ten would be rewritten nearly all the time. Now merging takes at most half of it, where it took a sixth. |
| A wait for health starts the merge | A monitor that keeps waiting would then set the pace, and an erasure's wait would not. |
