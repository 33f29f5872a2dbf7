# Keeping other rows out of what a token is told

**The problem.** Whether a load stops depends on stored rows. So up to 0.5.0 a source's token could ask, with a made-up file, whether another source had seen a patient, whether a patient was erased, or whether a visit had some key. Three attempts to hide that while still telling the token of stops [all failed](#what-failed-before).

## The rule

A token hears that its file was *received*, or of a fault that follows from its requests and from which loads were received. The guards judge its load as they do a steward's. If one stops it, the catalog *holds* the load for the stewards, who accept or dismiss it. So a token's exit 0 no longer means that its rows are in force.

## The argument

Take two clusters that have received the same loads, and whose rows differ. Each reply to a token must be the same in both, though a load may be committed in one and held in the other. A token can call `/v1/me` and the steps of a load, and nothing else that knows of a dataset.

1. **One decision.** A hold is proposed under the load's own ID, as a commit or a refusal is, and the catalog keeps the first outcome. It is checked as a commit is, so the same changes overtake or refuse it. A repeated commit, an upload, an abandonment and a resume then find the load decided, for good, whatever a steward does with it.
2. **A twin of the list of loads.** Some replies go by which days and feeds exist: the ticket's loaded days, a deletion from a missing day, the years of spans, an empty future day, and a conflict between two loads. From its first hold on, a dataset keeps a twin of those facts, in which each load counts when it is received. Accepting or dismissing leaves the twin alone. Every check that a token hears of reads only the twin. The same checks then run on the real dataset, where a failure is one more reason to hold. All tokens of a dataset read one twin, so two of them learn no more together.
3. **IDs.** A hold settles the form of IDs, and counts as its sender's first load, as a commit would. Both come from the file alone.
4. **No version.** A commit is followed by a checkpoint and a hold is not, so the catalog's version would count commits. A token gets no version in a commit's reply, a schema's revision by its position, and a ticket that is encrypted. It can't write a ticket either, which would let it ask whether a version exists. Tickets and revisions from before the release was raised stay valid, and show only that moment.
5. **The trial.** Each final refusal that comes of it is held, also a lost day or a full disk. The exception is a key that is twice in the file, which is found without the stored rows, and is told before any guard runs.
6. **Time.** A held load is tried, logged and awaited on the shards like any other. The trial's time is rounded up to a quarter of a second, and the reply then waits for a whole number of half seconds since that end.

Since a token hears no verdict, its rows can be compared with those that have no source, value by value. That is what lets it send its days again after a restore.

## What is left

- **People.** A steward who tells a sender that a file was held tells it what the stop would have. So does any other role: an analyst sees whether a day exists, and an auditor sees each hold. Each probe that hits is now an alert.
- **Time** is rounded and not paid for. A trial, or the first one after a large commit, takes longer with more stored rows, and [can take longer if one patient has some](bugs/token-times-its-trial.md).
- **Faults.** While nodes are down, whether a step gets 503 can depend on which files and shards it needs.
- **An upgrade.** Nodes of 0.5.0 know no holds. Until all are upgraded a token is told that its load has stopped, with no reason, and auditors see that. The buckets' `Unerased` tallies stay for that time.

## Nothing is lost silently

A hold stays in the stewards' list, the status and an alert until a steward settles it, even if a later load covers its days. Later replacements and other days don't wait for it, or one bad night would stop a feed. Appends, corrections and deletions of its days do: in the first version a tester's correction created a held night's day with 1 row of 30. An acceptance is refused if it would undo a load that was received after the held one.

The nodes and the vault keep a held load's parcels, and an acceptance copies them again if too few nodes have them. An erasure or a retirement ends that for the loads that began before it, since they may have the erased rows. The catalog then refuses the acceptance, and the hold says that the file must be sent again.

| Option | Why not |
|---|---|
| Commit a stopped load as an empty one, which needs no twin | Its days would exist, and analysts would spend their budget on missing rows. |
| Hold all later loads of the source behind it | One bad file would stop the feed. Nothing that the token hears needs it. What an analyst sees does, so [five now stop it](holding-one-patient.md#a-tokens-questions-by-themselves). |
| Drop the twin once all holds are settled | The token's next ticket would show which of its days were dismissed. |

The twin's cost is that a dismissed load still counts for tokens: if it added a year of spans, their later loads upload that year. [The node leaves it out](years-of-spans.md#the-node-chooses-the-days).

## What failed before

### Two attempts

Both were built, run and thrown away.

| A token's load is | The three known probes | What broke |
|---|---|---|
| judged by its file alone | All say right. | It loses stored rows with no flag (`TestASourceLosesNoRowWithoutAFlag`), doubles a keyed visit (`TestATokenSendsNoKeyedVisitThatIsStoredWithNoSource`), and is not held to the bound that answers quote. |
| judged only by the guards on removed rows, repeats and its own keys | The probe of a patient says right. | That only fits the script. The two replies above still differ, so the same question can be asked. The bound is not kept either. |

A lost row and a wrong answer can't be undone, so neither was kept.

### What a whole fix seemed to need

1. **Each source's dropped rows, stored where no job reads.** The guards on removed rows, repeats and keys then go by what it sent. Those rows must be merged, cut, restored, retired and erased too. Rows that earlier releases dropped are gone, so their days would still answer the probe.
2. **Loads that are accepted and not applied.** A file that passes the bound only through other sources, or meets a key with no source, waits for a steward. So do all later loads of its source, and the token must see its days as loaded.

That would end the probes of a patient and of a key. No design ends [the probe of an erasure](rows-that-go.md#a-token-and-an-erased-patient), since 1 would keep a record of the erased patient's visits.

### A third attempt: a bucket of the source's own

Part 1 needs more than dropped rows, since `days_per_year` needs the source's own record of kept days too. So it was built in its most exact form, on the store of [the plain model](leads-loads.md#what-the-models-cover): a token's load is tried on a second bucket, which has had only that source's loads. The real command, guards and catalog ran on it. Two tokens sent random files for four patients, with two places each.

| Table | Loads that passed, as now | Of those, lost a stored row | With a bucket of its own | Of those, lost a stored row |
|---|---|---|---|---|
| Events | 189 | 0 | 174 | 0 |
| Keyed events | 177 | 0 | 172 | 1 |
| Spans | 184 | 0 | 185 | 1 |
| Keyed spans | 178 | 0 | 169 | 2 |

So part 1 alone removes confirmed rows with no flag, and was not kept. It would also store each source's rows twice. For events without a key it lost none, but the bound on losses must then either go by the real bucket, which keeps the probe, or be false.

**Part 2 can't mend that without a wrong answer.** Let a token move its stored visit of patient P to another day. If that day has room, this is an ordinary correction, and must load. If another source has filled it, the token must hear the same, and the nodes have only these choices:

| The nodes | That breaks |
|---|---|
| Store the row | The limit that every price rests on |
| Drop it, or one of the other source's | No stored row goes unless the command said so. |
| Keep the old row, or hold the load for a steward | A job after a confirmed load sees that load. |

So no design hides this from a token that is told when its load is in force. One that is only ever told "received" could be kept in the dark, but then no script could wait for its rows, and each stop would need a steward to pass it on.
