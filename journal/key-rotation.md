# Rotating the receipt key, and renewing certificates

## The problem

One Ed25519 key, copied into every node's `identity.json`, signed every receipt and export and named the cluster. A removed node was
shut out of the network and could still sign anything, for ever. Four things had to survive a rotation: old receipts, the bytes of a
retry through any node, an auditor's pinned key, and the cluster's name.

Only the chosen design was built. The others fell to the arguments below, and have no measurements.

## How a new key reaches the nodes

| Option | Why not, or why |
|---|---|
| Copy a file to each machine | Not one command, and a reinstalled machine comes back with the old key alone. |
| Encrypt it to each node's own key | A node that is added later needs every retired key, to repeat old receipts. Somebody would have to encrypt them again for it. |
| A key for each node | A retry through another node would have another signature. |
| **Put it in the catalog** | Every node has the catalog on disk, in order, and fetches it from any peer. It already holds the keys that hash patient IDs. |

The order of the log is what keeps the key from a removed node: whoever has the rotation has the removal before it. Leaving that to the
transport's list of excluded nodes is not enough. The list is updated by a watcher, a moment after the View, so a node that catches up
on both entries at once could serve the second in between. `Catalog.serve` therefore checks its own View, and its test runs with a
transport that is never told.

The endorsement of a new key by the old is not stored. Ed25519 is deterministic and every node has both keys, so it is made when the
record is exported. The entry then depends on no earlier one, cannot conflict, and applies once for the caller's ID. That matters,
because a client repeats a request that got `not_in_force`, and each repeat would otherwise make another key.

## Which key may sign for a charge

Signing is easy: a job's record has the home's catalog version when it ended, and the key in force at that version signs. The hard part
is the verifier, which sees charges and no records. It must know whether a charge came before or after a rotation.

| Option | Why not, or why |
|---|---|
| Compare the charge's time with the rotation's | Two machines' clocks. An honest receipt would sometimes fail. |
| After binding, record every log's length in a second catalog entry | The old key stays good for the charges in between, and for ever if the command dies there. |
| Have each shard note its logs' lengths when it learns of a key | Exact, but new ledger state and new export lines, outside the hash chain, and wrong for charges that are put back after a rollback. |
| **Put the catalog version in the charge's seal** | One number in the receipt. A forger who lowers it gets a seal that no charge has. |

The seal needs no new state and no memory in either verifier. It changed receipt format 2 before any release had written it.

## What rotation cannot do

It is tempting to think that an auditor who pinned the first key is safe afterwards. They are not: its holder can write a whole export that
leaves the rotation out. An offline root key would not help, since the forger would leave out its statement too. Only something from
after the rotation can tell: the new key, a later export or a later answer. The tests forge such exports and show that each of the three
rejects them, and the command prints the key for the auditors.

A reuse is in no export. So a retired key can still sign a reuse of a charge from its own time.

## Certificates

They lasted 10 years. Apple accepts 825 days from a private authority. The limits of 398, 200, 100 and 47 days bind only public ones.
397 days makes renewal a yearly task with a month to spare.

Renewal signs a node's present key again. A new key would be better hygiene, but then either a secret travels, or each node must be up
to make a request. A certificate for the same key is public, so it goes in the catalog and reaches nodes that are down or are reinstalled.
Whoever wants a new key replaces the files, which a node rereads.

Two traps shaped it. A wrong certificate in the catalog would shut out the very command that could mend it, so a node takes one only for
the key, host and authority of its own file. And once a certificate has ended no client connects, so `renew` checks an ended one as of
its last second.

The command first judged a node renewed if its certificate ended when the new one did. A test that renewed within a second of `init`
showed "renewed" for a node that had rightly refused the certificate. It now compares fingerprints.
