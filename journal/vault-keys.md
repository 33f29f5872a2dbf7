# A new key for the vault when a node is removed

## The problem

The vault's only key came from the first receipt key, which every node's configuration has. A removed node that could still reach the store read all later rows, answers and receipt keys.

A new key cannot simply go in the catalog. The catalog is shipped to the vault before any node acts on it, so the removed node would read the key there. And a restore from empty disks needs the key in order to read the catalog.

## Options

Only the last was built.

| Option | Why not, or why |
|---|---|
| Write the new key to each configuration folder | Those may be read-only, and the operator's saved copy would silently stop opening the vault. |
| Each node stores the key in the vault under its own secret | A node that was down at the removal has no copy. |
| The plain key in the catalog, shipped under itself | Files could be written under a key whose entry a restore then forgets. A leaked disk would open the vault. |
| **Seal it to the public keys of the nodes and of the cluster's authority** | Those private keys never change, so no saved folder gets out of date. |

## The design

A **ring** is public. It has the hash of each key so far, each earlier key under the next, and the newest key sealed to each **holder** (HPKE with X25519). A holder is a node or the authority, known by the Ed25519 key
in its certificate. That is mapped to X25519 as in RFC 7748, since existing clusters have no other key for the authority. The catalog has the ring, and the vault has a copy in the file `keys`.
Each file's header names the **generation** of its key. Generation 0 is the first key, so a cluster that never removes a node stores what it did before.

## A removed node reads nothing that is written later

1. A new key is made by a node that is not removed, from the holders in the catalog less the removed ones, and from the keys that members have shown on their authenticated links. Holders in the vault's copy are never carried over.
2. The catalog refuses the ring if there has been a removal, or another ring, since the version that it was made from.
3. A node that lacks the key asks a peer. The peer shares the ring of a view in which the asker is a member. Whoever has a ring has the removals before it.
4. A node writes under the newest ring that it knows of, or not at all. It looks at its catalog before each write, and at the vault's copy unless a look began in the last 2 seconds.
5. The receipt key is replaced after the vault's, so its entry is shipped under the new key.
6. A ring from the vault is taken only if it continues the catalog's, and opens only if every key in it has its hash. So whoever lacks the present key cannot make the nodes use another.

`ration cluster remove` returns after step 5, and no sooner than 2.2 seconds after it has seen the ring in the vault. So a write that begins afterwards rests on a look that began after the ring was stored, even on a node that is cut off. The cluster is not healthy between the removal and the new key.

## No restore becomes impossible

1. No process writes under a key until it has seen that key's ring in the vault. It forgets having seen it when the label goes missing.
2. A ring is used only once its entry is shipped, so no restore forgets one.
3. Every node puts the file back if it is missing, damaged or older, and a failure to do so makes the cluster unhealthy. A sound ring of another history is never replaced.
4. The authority is a holder of every ring. So any copy of `secrets.json`, however old, opens the vault. `ration vault admit` uses it to write the folder of each member that the copy lacks, and to seal the key to each member's folder.

## What it does not do

- Files from before the removal stay under the old key. The node could have copied them anyway.
- Nodes of 0.4.0 can neither read nor write under a new key, and nothing can stop their writes short of stopping them. So while another runs, even a draining one, a removal is refused without `--lose secrecy`. With that flag, or through such a node, the removed one keeps the key until the upgrade ends, and the status warns of that. The receipt key is then replaced a second time. If a node is silent, so that its release is unknown, the removal stands and the command fails with the same warning.
- Whoever can write to the store can still destroy the vault, or forge files under an old key.
