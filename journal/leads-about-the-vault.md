# Leads about the vault and membership

The testers of 0.4.0 left these suspicions untried. This is what came of each.

| Lead | Outcome |
|---|---|
| A drill passes an old, remounted vault. | [Fixed](bugs/refused-restore-fences-the-cluster.md), if the drill can reach a node that knows better. |
| An outage leaves the status before its jobs are shipped. | [Fixed](bugs/outage-ends-before-its-jobs-are-shipped.md) |
| A load loses its parcels in an outage of over six hours. | [Fixed](bugs/long-outage-ends-a-loads-lease.md) |
| `abandon` does nothing on a node that has yet to find the loss. | [Fixed](bugs/abandon-does-nothing-and-exits-0.md). That node's status can still say healthy until its search ends. |
| An erasure waits for hours after a killed load. | It does, and is a known issue. No fix was built. A shorter lease could delete the parcels of a commit that is only slow. Refusing the load in the catalog first would be safe, but a node cannot tell a killed load from one in a long trial, so routine erasures would stop large loads. |
| A drill reads only the newest checkpoint. S3's 409 is not a conflict. | By reading, both were mended earlier: see `VaultCheck.Run` and `translate`. |
| [A damaged file](bugs/damaged-file-in-vault-is-never-replaced.md), [a stray one](bugs/stray-file-fails-drills-and-erasures.md), [expired certificates](bugs/lost-vault-locks-operator-out.md), [a folder that hangs](bugs/load-has-no-result-while-the-vault-hangs.md) | Fixed earlier |
| `cluster remove` finds no quiet moment under steady loads. | Not reproduced. On four nodes that shared four busy cores, with six feeds making about 13 loads a second, one removal took 2 s. It was turned back twice for a node's check and once for a load, so a larger cluster may still show it. |
| A returning node interrupts a restore. | Not reproduced. The third node came back before the claim, at the replay and at the first election. The restore ended each time. In the last two that node exited with 3, and rejoined on an empty disk. |
| With one replica, an answer lands on a node just as it is removed. | Not tried. By reading, a draining node is written to only after every active one has failed or stalled, and that must begin between the removal's check, which needs them all ready, and its commit. |
| Some states end only by hand. | Not tried. The manual gives a step for each. |
