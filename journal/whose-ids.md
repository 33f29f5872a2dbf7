# Whose patient IDs a sender uses

**The problem.** Two hospitals that each numbered their patients from 1 were merged, with exit 0: 600 people counted as 300, and joins mixed their histories. No row shows it, since one person at both hospitals has the same bytes.

## The choice

A dataset's second sender loads only once a steward has declared that it shares the others' IDs, or has its own. All loads with no source are one sender. The rule goes by the catalog alone, so a source's token may be told of it.

Own IDs are hashed under a key that is derived from the dataset's and the owner's name. So the stores, the limits, scans and joins know nothing of owners, a loader of 0.5.0 hashes them rightly, and a merge of two patients only needs two tickets' keys. Each owner has a form of IDs too.

| Option | Why not |
|---|---|
| Keep sources apart by default | One person at k hospitals would lose k² times as much, with no word. |
| Ask only once two sources have a patient in common | By then rows are stored under the shared key, and hashes can't be made again. The stop would also tell a token of other sources' patients. |
| Put the source's name before each ID | The forms of IDs and their folding would have to skip it, and a loader of 0.5.0 would not add it. |
| A column that names each row's source, for restores | Each row would need its own key and form. One file for each owner (`--with`) reuses the reader as it is. |

## Where it meets other features

- **A declaration is final** once the source has sent rows, or patients were erased since, as both leave hashes. A load that began under other IDs is refused.
- **An erasure must say whose IDs it has** once any source has its own. A guess would erase other people for good.
- **A load with no source** that replaces an owner's days must bring that owner's file, or say that there is none. So must `erase --restore`.
- **A rollback** regains declarations with the loads that rest on them, since they are part of `rowsState`.
- **A stored dataset** with several senders shares its IDs from the moment that the release is raised, also with later senders.

## A second sender with no source

Beside a named source it needs a declaration, unless its load takes the place of stored or lost rows. The first version took `--allow-fewer`, or days that existed, as proof of that, and a tester merged people with it on a new day and on an empty one. Beside other loads with no source nothing names it. Its file for the same days now stops if it changes most values of most rows, whether or not it adds rows, so a correction of nearly everything needs `--allow-fewer`, a source or a key. A file for other days, or an append, is byte for byte the first sender's next file, and the manual lists that as a limit.

## Every load belongs to a declared space

Release 0.6.0 admitted "the first to use the shared IDs" undeclared, and kept only the owner of each sender's IDs. Testers got round both.

**The rule.** Only a dataset's very first sender needs no declaration. Each later hash is then made under a key that a steward chose for that sender,
so no person gains a second slot, with its own limit on days, unless a steward declared that.

| What could still part a person from their hashes | What stops it |
|---|---|
| A restore with no source, which made the unnamed sender known | It admits nobody. Where all sources have their own IDs, a load with no source must bring their files. |
| An erasure under the shared IDs, and then only sources with their own | The first sender after such an erasure must have the shared IDs, and the last that has them keeps them. |
| An erasure under the shared IDs, which no sender uses | It is refused, unless a merge may have given patients those IDs. |
| A source that moves away from one that was declared `--ids-of` it | The catalog keeps that link, and refuses the move. |

A new source with its own IDs may join after an erasure under IDs that are in use. Nothing shows whether that list was also meant for it,
and refusing would bar every new hospital after the first opt-out. The command says that it needs its own list.

The stricter checks decide how an entry is applied, so the log uses them only once every node has release 0.7.0. Until then the proposing node makes them.
