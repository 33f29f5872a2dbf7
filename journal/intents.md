# A job ID names one request on both sides of a partition

## The problem

Four open bugs had one cause. A job's ID is certain only at its home, and reaches the other shards a moment later, so a shard that is cut off can't tell a new ID from one that it has yet to hear of.

| Bug | What the shard did about its doubt |
|---|---|
| A self-chosen ID paid for two requests on [two sides of a partition](one-id-two-sides.md). | It went ahead. |
| The same happened if the ID's index had been restored without its claim. | It went ahead. |
| The list of jobs left out a paid job whose home was down. | It warned. |
| A job with dates from a lookup got 503 while [an earlier home](one-meaning.md) was down. | It waited, for ever after the update. |

The proofs that the first can't be mended assume that nothing crosses the cut. But each side must reach the vault to release an answer, so the vault crosses it.

## The rules

These hold once every node has release 7, in a cluster of several shards. Rules 0 to 3 need a vault.

0. **If every other shard has shipped a new job's claim, the job needs nothing more.** A home tries that first for a self-chosen ID, if there are at most eight shards and all are in reach. It gives up after half a second and three calls to the vault.
1. **Otherwise write, then look.** The home turns the job back, and gives its node a *ticket*. The node writes an *intent* to the vault: a file whose name has the analyst, a keyed hash of the ID, the home and the ticket. It then lists that ID's intents, and sends the job again with the ticket and the homes that it found.
2. **Each home that was found must log the job's claim,** before the job is logged. One that has another job under the ID refuses, which gives 409. One that is silent gives 503. If the vault does not answer, every shard counts as found, unless it is in an outage and there is an allowance. A node that has lost the vault first tries through the home's nodes.
3. **Any job that goes ahead without its index writes an intent too.** A list that can't hear from some home adds the jobs of that home's intents.
4. **A home *settles* on request.** It first draws a new ticket, and takes no older one from then on. It lets its running attempts end, and then waits until every other shard has *kept* the IDs of all its jobs. A shard has kept an ID once its vault has the entry, or with no vault once it is logged. It replies only after a new entry of its own is committed and shipped, which a deposed leader or a fenced group can't do. A new leader also draws a new ticket.
5. **Intents are swept.** The catalog's leader lists them, has every home settle, and deletes those that it listed.
6. **An update of a lookup is settled too.** Once every home has logged it and then settled, the catalog records that. From then on no job asks the homes that its request had before the update.

A [bound ID](../docs/api.md#binding-an-id-to-its-request) needs no intent, because it names its days. Nor does a retry, since its home has the job.

## The argument

Let jobs A and B have one ID, and the homes P and Q. Suppose that both are logged, and that neither entry is lost.
If A went by rule 0, Q's log has A's claim for good. Q would have refused that after B, and B after that. So each was logged by a try that wrote an intent, and then listed. Let A's write end first. Then B's listing began after it.

- **A's intent was still there.** The vault shows a finished write to every later listing. With three stores, the write reached two and the listing read two, and neither counts a store that is empty or lost. Over NFS it takes the mount options that the records need too. So B found P, and P logged B's claim before B was logged. If A was in P's log by then, P refused. Otherwise A's entry came after the claim, and was refused when it was applied.
- **P lost that claim in a restore.** Then P has a new leader, which refuses A's ticket. A must write again, and that write ends after B's. So this is the same case with A and B exchanged.
- **A's intent had been swept.** Its ticket was given before the intent was written, and so before the sweep listed it, and so before P settled. So A's attempt began before P settled, or not at all. Hence P logged A before it replied, and Q had kept A's ID before the intent was deleted. That was before B's listing, so B's entry came later in Q's log, and was refused.

Each ticket has a file of its own, so a sweep never deletes an intent whose ticket is still good. A late write, or a deleted file that one store shows again, only makes a job ask one more home.

A job that reached no vault has had its claim logged by every shard, the other job's home among them. That alone orders the two.

**Rule 6.** A home that has logged an update takes no new job under an earlier meaning. So after it has settled, every shard has the ID of each job that it will ever have under those. A retry at its new home meets that claim, as it would have at the index, and its node then fetches the first job. A shard that was restarted with no vault has forgotten such claims, so that cluster goes on asking earlier homes.

**Rule 3.** Until an intent is swept, the list finds it. After that, the job's index has kept its ID.

**Why "kept" needs the vault.** In an outage a shard acknowledges IDs that a restore would take from it. It now says so, and the home tells it again until an acknowledgement is shipped. An index learns from these messages like any other shard, so one that was rolled back to the vault's head gets its claims again.

`internal/ledger/vaultmodel/intents_test.go` searches every order of these steps, with restores and new leaders. Leaving out any one of them is caught.
The simulation runs the real code, with sweeps, and lets no two jobs share an ID that had the vault. But it seldom gets so far: with rule 2 left out, eight minutes of seeds found nothing.

## What it costs

One shard, the default, pays nothing, and nor does a cluster with no vault. With several shards and a vault, a new job with a self-chosen ID is slower than one with a bound ID. Before, the two were alike.

| Shards and vault | Rule | A lone job, in ms: bound; self-chosen | Jobs a second with 96 clients: bound; self-chosen |
|---|---|---|---|
| 4, a folder | 0 | 6 to 10; 12 to 27 | 1,561 to 3,326; 1,327 to 2,398 |
| 12, a folder | 1 | 10; 15 | 1,504; 527 |
| 12, MinIO | 1 | 32; 46 | 785; 325 |
| 40, a folder | 1 | 11 to 14; 17 to 20 | 1,168; 327 |

These are counts of one week on three nodes, which shared four cores with the store and with other work, in one to three runs of 5 s. So only the ratios mean much. Two more runs with 40 shards, while the whole machine stalled, gave 553 and 112 against 70 and 56.
Bound IDs did as before, as far as that noise shows. A sweep deleted 8,080 intents within 11 s of the load's end.

A listing reads one ID's folder, however many intents there are. A retry writes none, and repeats of a try share a file, so there is about one for each job that is logged. While a shard is down they pile up, and three stores' catch-ups copy them like any file.
A job with a bound ID pays one write to the vault while its index is down. A shard's failure can delay any job with a self-chosen ID by rule 0's half second. An update of a dataset with lookups takes up to half a second longer, and adds an entry to the catalog.

## What is left

- **With no vault,** the proof of the two sides stands, and so does the gap in the list.
- **In an outage of the vault, with an allowance,** a job goes ahead with no intent, as the allowance promises. The two sides are then as in the proof.
- **In an outage with no allowance,** a job is queued on its claims alone. If another shard is then restored without its claim, and is cut off from the job's home and its index before either has told it again, it can take the ID.
- **IDs from before the upgrade or the vault** have no intents. They are safe once their home has told the other shards, which takes under a second while those are in touch. The same holds for intents that a rebuilt vault has lost, and for the last ones of a first store that fails while the vault grows to three.
- **A list** reads up to 256 intents, so it still warns that it may be incomplete.
- **An update that a shard's outage has kept from settling** leaves its jobs asking their earlier homes, until five seconds after that outage, or three minutes after the vault was slow or away.
- **A request whose days follow the clock, a load or a changed view** still asks every home that it could have had. No shard turns its earlier meanings away, so nothing can be settled.

## Options that lost

| Option | Why not |
|---|---|
| A register for each ID, won by a swap | On three stores a register is Paxos. Each catch-up visits every register, growth converts each while jobs are paused, and none can be deleted. A year can bring 11 million. |
| One register for each analyst | All nodes would contend for it, at one swap a round trip. |
| An intent for every self-chosen ID (built first) | Nothing batches intents, so with four shards it left 38% of the peak on a folder and 29% on MinIO. |
| Rule 0 with any number of shards | With 12 shards a lone job took 29 ms against an intent's 15, and with 40 it took 43 against 20. The peaks were 654 jobs a second against 527, and 346 against 327. |
| An outage's job writes into each silent home's record | Other jobs would pay nothing. But that home would have to void a charge that it has committed. It was not built. |
| Read the silent home's log in the vault | It is gigabytes, and the job that came first has no reason to look. |
| Give 409 on finding another intent | The other try may never become a job, and an earlier copy of this request may yet be charged. |
| Intents for jobs that read a lookup | Generated IDs would get slower, and an earlier job with no intent would pay again. |
| Delete intents by age | It rests on clocks, and on a partition's length. |
