# Full disks, and data from a later release

## The problem

An I/O error while Pebble opened crashed 14 of 696 runs of a test, and a nearly full disk crashed 1 of 23 starts. The test also
skipped every write to the manifest, because those were known to end the process. A node that started on a full disk exited.

## What Pebble 2.1.7 does, by reading

| A failed | Leads to |
|---|---|
| write to a table | A background error and a retry, which is fine |
| write or sync of the manifest or a marker | `Fatalf` |
| last sync of a blob file | `Finish` clears the file, and `Abort` then closes it: a nil pointer |
| step of `Open` after it has registered with the compaction scheduler | The caches are closed, and the scheduler is left running |

## Options

| Option | Verdict |
|---|---|
| Exit, and let a supervisor restart | It was the state of things. The node cannot say why, and systemd gives up. |
| Park the goroutine in `Fatalf` | It may hold Pebble's locks, so the database could never be closed. Not built. |
| Block the write until there is room | A sync that has failed cannot be repeated safely. Not built. |
| **Hide the error, and freeze the folder** | Kept |

A file system under Pebble reports the first such error to the node, and from then on pretends that changes to the manifest, the
markers and blob files succeed, and deletes nothing. The disk stays as a crash would have left it, and recovery is the ordinary start.
A flush counts only if nothing was hidden.

My first plan froze tables too. But then no flush could ever end, and a writer that waited for one would keep the database from
closing. So tables are still written, and the next start deletes them, along with the empty blob files.

The old test now fails every operation, the manifest's too, and passed 720 runs, eight at a time on a busy machine. A second fails each
write of a session in turn, once or from then on, and checks what a power cut would leave. On real processes, a node with a full tmpfs
says so, whether it filled while running or before the start, and rejoins with its own data.

## Newer data

Each part used to judge its own files as it opened them, and by then others had written. The Raft log begins a segment and moves the
mark at every start, so putting the old folder back looked like a rollback. One pass now reads every format number first: the
catalog's and the answers' file names, both ends of each block, Pebble's markers, the log's frames and entries, and the ledger's
headers through a database opened for reading. The test hashes every file before and after.

Damage must not pass for a later release, or a flipped bit would stop a node that could have repaired it. I first trusted a right
checksum beside a higher number. A test that cut a block at every length found the flaw: a file that ends in its CRC-32C and loses its
last byte still ends in a right one, once in 256 times, and the shifted number read as 16,777,216. The block's key must match too.

## Four faults that no test met

- **Blob files.** Pebble rewrites one an hour after it was made, and panics if it has a bad bit, at every start. They were there for answers, which have
  left the ledger. Checking each file before Pebble does was the other way, and would have been a third guard for a feature with no use. No more are written.
- **Scrubs read the page cache.** They now drop a file's pages first. Direct I/O would need aligned buffers, and Pebble's readers have none.
- **A failed sync** leaves pages readable and clean. The Raft log already wrote its last frame again at each start, and the answer store now does the same.
- **The catalog's file** advanced its offset after a failed write. It now keeps the records until they are synced.
