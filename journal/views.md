# Saved views

## The problem

A study's cohort is one long query that a dozen others read, and an imported definition is too long to paste. So an analyst saves it as a view. But a view can change, and a job must have [one meaning](one-meaning.md).

## The rules

1. **A view is text.** The catalog keeps each analyst's newest definitions. The parser reads a view as a `WITH` query, so no later step knows of views. Prices, reuse and the check of access follow from the whole tree.
2. **A job carries its definitions.** They are part of its stored request, and so of its receipt. Every later step reads them from there: a waiting job's check, another node's finish, an excerpt, and access to the answer.
3. **A retry is the stored job's.** A request whose views have changed conflicts with its own ID. The node then finds the job, and compares the two with the job's definitions in place of today's.
4. **A new job reads no replaced definition.** A change returns once every shard has logged its version of the catalog. A job that uses a view first passes a barrier, or else asks its shards for their version.
5. **Earlier homes are ruled out.** Another definition can narrow the days, and so move the job's home. A job whose view may have had one hears from every other shard of its range first.
6. **A change applies once.** Its ID follows from the job's. It is made against a version that the node read while its caller was still there, so a late copy can't undo a later change.

## The argument

A view adds nothing that its analyst could not write out, and nobody else can read it. So privacy and access are those of the written-out query.

Rule 4 misses only a node that knows of no view by a name. No view may take the name of a table that its analyst can see, so such a node finds no table, and catches up before it refuses.
A table that comes later does not take a view's name.

## A project's views

A request that names a project reads that project's views beside its analyst's own, and changes only the project's. The six rules hold as they are, since a job still carries its definitions.
Another member's view adds nothing that its reader could not write out, and the reader's rules of access apply to the whole tree.

One text must mean the same to every member. So a project's view reads no member's own, and takes no table's name, even one that its author can't see.
If a member's own view has the same name and another definition, the job is refused. Letting either win would let a colleague change a query's meaning unseen.
Writing `PROJECT.NAME` lost, since a first name is a dataset's in the parser, in receipts and in PostgreSQL's catalog.

## Options that lost

| Option | Why not |
|---|---|
| Count a change of a view in `Meanings`, as a schema's is | Every shard would turn away every job in flight, and every node would drop its plans. One analyst with a loop would stall all others. |
| Store a version in the job, and keep every definition | A catalog that is rolled back could lose what a charged job needs. A receipt would not say what was asked. |
| Keep views in the analyst's shard of the ledger | A job would depend on a shard that has none of its days. |
| Bind names when a view is saved, as PostgreSQL does | The bound tree would be a stored format. As it is, a star in a view takes the columns that an update adds. |

## Costs and limits

- A job that uses a view waits for one round trip of the catalog's group, which jobs share.
- Each such job stores its definitions, in the ledger's compressed pages.
- The catalog keeps every change for good, so an analyst may save 64 MiB of definitions in all.
- In a PostgreSQL transaction, a change [is a draft until it commits](postgres-catalog.md#views-in-a-transaction).
