# Who may query what, and single sign-on

## The problem

Every analyst could query every column, a user's roles were fixed, and every person needed a token from an operator. An exchange cannot run like that.
The hard part is taking access away. A job runs on its node's own copy of the catalog, which may be stale, so a check on the node alone would not bind.

## The model

A **rule** names one thing (a dataset, a table, a lookup or a column) and lists its **readers**, who are users and groups. A thing without a rule is open to every
analyst. To read a column, an analyst must pass the rules of the column, of its table and of its dataset. What an analyst fails is **hidden** from them.

There are no rules that deny. So joining a group never takes anything away, and a token that lacks a group errs on the safe side.

## The check

| Option | Why not, or why |
|---|---|
| Plan under a schema without the hidden columns | The same words would mean different things to two analysts (`*`, `NATURAL JOIN`, a name that falls through to an outer query). Reuse, kept plans and the finishing of a charged job on another node all assume one meaning. |
| Note the columns that the planner reads | There are two binders, and they fail with messages about a column's type and values before they end. Each later change to them could open a hole. |
| Walk the parsed statement before any planning | Built first, and replaced. It was a third copy of SQL's rules of scope, and [gave a hidden column away](access-trial.md) where it differed from the binder. It also refused many harmless queries. |
| Look for hidden columns in the bound tree | Binding under the whole schema can fail first, with a message about a hidden column. |
| **Bind with the hidden columns and without them, and compare** | Chosen. It knows no syntax, so new syntax cannot open a hole. |

**Claim.** The answer to a statement that passes does not depend on anything hidden.

The parser lists every table and lookup that a statement names, and a hidden one is refused. Then there are two cases.

- A flat statement is one `SELECT` from one table, with no star. It reaches a column only by its name, so any hidden name in it is refused.
- Any other statement must have the same normal form under the visible schema and under the whole one. The normal form names each stored column that the tree reads, and the first tree has no hidden one. Reuse already relies on equal forms meaning the same.

The binder drops a join to bands if no declared value is in two of them. So the comparison alone would tell an analyst about a hidden column's values. The statement is therefore first compared under
a schema in which each hidden column is an ID, which declares no values.

The statement is then described under the schema without the hidden things. So a message that lists names lists only visible ones. A message about a column's values needs
a query that names the column. An analyst who guesses a hidden name is told that it is denied, since a person needs to know whom to ask.

Both doors call the check in `door`, before the pipeline. Reuse, answers from shared tables, quotes, offers and dry runs all start from a checked statement. An answer from a shared table
that has a hidden column is a sum over that column. Reading an answered job by its ID checks the job's stored statement again, under the revision of the schema that it was planned under.

## Copies of a column

Rules go by name, and the manual's way to widen a column is to read the same header under a new name. That opened a hidden column.

| Option | Why not, or why |
|---|---|
| An update copies the rule | It misses a copy that was declared before the rule, and those of stored datasets. Narrowing the first rule later leaves the copy behind. |
| Refuse the update | The same, and it refuses an ordinary change. |
| **Work out the copies from the schemas** | Chosen. It needs no new entry, so it also mends stored datasets. |

A column is a **copy** of another if, in any revisions, it was read from all the headers that the other was read from. All revisions count, since stored rows keep what they were loaded with.
Headers are compared as loads compare them. Those of the patient file are the same in every table, and match those of a table of patients, since one file may serve as both.
A copy of a copy is one too, as the first may have followed a header through a change of its name. Both can only hide more. The headers of the day and of a span's ends are left out, since every analyst can pick rows by them.
If that leaves a restricted column with none, ranges alone would show it. Such a rule is refused, and a stored one binds its whole table.

A copy with a rule of its own follows that, since the steward has spoken about it. `--everyone` is kept as such a rule for as long as it lifts another, so a coarse copy can be opened.
An update that hides a column which existed before is a withdrawal, and raises standings. Replicas must agree on standings, so these count copies only from release 5 on.
The entry that records that release is therefore a withdrawal of the copies, and cancels waiting jobs. Until then a shard may charge such a job, so its answer is given, as an old node would give it. New queries are refused at once.

Ration cannot know that two headers, or the files of two other tables, hold the same values. Those remain the steward's to restrict.

## A withdrawal binds

A user's **standing** is the catalog version at which their tokens were last revoked, or their access last changed. The catalog works out in `Apply` who loses something
by a change, whatever its kind. It raises their standing, and notes the version for each dataset in which they lost something.

1. A node reads the standing when it accepts a token, and checks the query under that version of the catalog or a later one. Every call to the ledger carries the standing.
2. Shards log standings with revocations, by the same command. A change is confirmed only once every shard that is not frozen has logged it.
3. A shard answers no call with an older standing. The client gets 503 `access_changed` and retries, and is then checked under the new rules. It does not get 401, as its token is good.
4. A job stores the standing. The entry that would charge it, or give it a free answer, cancels it if its analyst has since lost something in its dataset.
5. The catalog refuses a change whose author's standing is old. A read that needs a witness compares the standing after it.

So after a confirmation, a request that was checked under the old rules reaches no answer. Restores need nothing new: a confirmed change is in the vault, and a restored
shard logs the catalog before it serves. A catalog that is rolled back without a vault repeats lost changes of access, as it does revocations. For a provider's user it records the groups of the newest token that either history saw.

Two kinds of rows pass no shard. A query of lookups alone first has the catalog's majority or any shard confirm the standing. The rest of a result that is fetched in parts was released when it ran,
so each fetch compares the standing with the node's own copy, and asks a witness only if that copy is over three seconds old. A barrier for each fetch would allow 50 rows a second to a client that fetches one at a time.

The status and the metrics have no witness. A node that hears from nobody sees the same whether it is cut off, and a token may have been revoked, or the others are dead, and the operator needs it to plan a restore.
No rule can refuse the first and serve the second. A lease would refuse both, which is what `catalog_stale_after` does, and it would also silence the alert about the outage. Neither holds rows or answers. Profiles are not needed to recover, and have a witness.

A shard cannot read SQL, so step 4 by itself would cancel all of that analyst's waiting jobs on the dataset. The home therefore tries none of them until its node has checked each, as it was planned, under the catalog of that withdrawal or a later one.
For a job that passes, it logs that the job outlasts the withdrawal, which raises the job's standing to exactly that version. The entry does nothing if the token has been revoked, or another withdrawal has come. Shards log the catalog in order, so each earlier loss has been seen, and each later one is above the new standing.
Step 4 is unchanged, so a job that is decided without that entry is still cancelled. A column that is opened again before the check spares its jobs, but a lost role does not.

Treating a withdrawal as a revocation would have needed no change to the ledger. But one
new rule would then have cancelled nearly everybody's jobs on every dataset, and a stale node would have called good tokens revoked.

## Single sign-on

- **Identity.** A person is the issuer and the token's `sub`. The catalog keeps a hash of the two in the place of a token's hash, so revoking, and barring in an outage of the vault, work unchanged. It is SHA-512/256
  where tokens use SHA-256, so no text is a token for it. A name is chosen once, and starts with `sso:`. A local name cannot have a colon.
- **Groups.** The catalog records the groups of the newest token that it has seen. A request has the groups that are both in its token and on record. So an old token cannot bring a group
  back, and a known user needs no majority: if the record cannot be changed, new groups wait and lost ones are lost at once. Standings follow the record.
  Every newer token is recorded, or one from in between would pass for the newest. That costs an entry for each token, and at most one a second for a person. It raises no standing if the groups are the same.
- **Admission** accepts tokens from the next second of the provider's clock, as its `Date` header gives it, and never the newest on record or an older one. Adding the five minutes of allowed skew would have locked the person out for that long.
- **Expiry.** A provider's token lasts minutes, and a job may wait for days. So its end does not cancel a job, as the end of a local token does. Reading the answer needs a valid token.
- **Keys** are in the catalog, so a node that restarts needs no provider. A node that meets an unknown key fetches the keys, uses them at once, and then tries to record them. go-oidc's own key set
  was not used, since it is only in memory and fetches again for every forged token.
- **Addresses.** A node calls only the three addresses that were recorded when an operator named the issuer, and follows no redirect. It ignores `jku`, `x5u`, `jwk` and distributed claims.
- **Lock-out.** A provider can take any role away, so its users do not count when the catalog looks for another operator.

## Collecting receipts

A shard's archive has every final record, in the order of its log. Its pages differ between replicas, so a cursor by page had to start again under each new leader. A cursor is now the key of the last item that was read, with a hash of its value.
Any replica finds that through its index. If a restore has forgotten the item, reading starts again, which repeats receipts and loses none. A job stores nothing more.

## What it costs

`go test ./internal/server/httpapi -bench Submit` times the HTTP door and its client, with no job behind it. These are three runs on a busy machine, with a flat query. Any other is bound three more times if its tables have hidden columns. A whole job of the mixed workload takes about 5,000 µs of processor time.

| Analyst | Processor µs a request | Allocations |
|---|---|---|
| With nothing hidden | 68 to 71 | 122 |
| With a provider's token | 70 | 121 |
| With a hidden column, so that the query is parsed and described once more | 100 to 102 | 189 |

## A removed node

It loses the vault's key: see [a new key for the vault](vault-keys.md).
