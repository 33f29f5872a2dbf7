# What was kept of the work after 0.2.0

That work was finished, and then refused twice by CI, each time for one test that failed by chance. It had fixes that users needed, mixed
with features and speed-ups that nobody outside had tested. We kept it as the base, since making its fixes again would have taken longer
than testing them, and took out what came away cleanly: about 17,000 lines.

| Taken out | Why |
|---|---|
| Shared tables, with their late rows | They spent up to 90% of each cap by themselves, also in stored datasets. |
| Restarting a dead shard | The simulation had already found two faults in it, one of them an overspend. |
| Answer retention | It deleted paid answers by a node's clock. |
| Updating, erasing, retiring, closing and deleting datasets | They rewrote stored blocks. |
| Running totals, the shared order of reading, and longer stripes of blocks | Speed only. Totals have since [come back](running-totals.md). The stripes would have moved every block after an upgrade. |
| Offers of an earlier answer, batches of jobs, raising replicas, `ration slow`, `jobs export` | Features only. |

These stay, because fixes stand on them or are woven through them. They get no work beyond their bugs.

| Kept | Stands under |
|---|---|
| The ledger's packages, rounds of holds, packed entries and the archive of final records | Pinned charges, leases, and the stop at ten million jobs |
| The window, relays, the hub, reserves and spared nodes | The collapse under a burst |
| The new scan kernels | The price for time, which was measured on them |
| `error` for means, partial and strict audits, `audit receipts`, the `monitor` role, the console's steward forms | Small, and tested with the fixes beside them |

The journal's entries on [batches](batches.md), [the outside check](outside-check.md) and [scan speed](scan-speed.md) date from that work,
and mention parts that are gone.
