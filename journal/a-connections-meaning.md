# A connection's path and zone, and views

## The problem

A job has no session, so PostgreSQL's door rewrites a query until it means by itself what it means in its connection. In 0.6.0 that covered only the query's own tokens.
Views were expanded later, with no path and in their author's zone. Testers got another dataset's count, and other days through a view than written out.

## The rules

1. **The path comes first.** The parser asks it for each name that the statement itself writes bare, before it looks for a view. The text gets a dataset only where the bare name would mean something else.
2. **The zone comes last.** The door types the whole tree, and applies the zone to the query's text and to each view's, with the same code.
3. **The request pins its views.** It lists each saved definition that the door read, with the local one. If the pipeline meets any other, it charges nothing, and the door reads the query again.
4. **A transaction is one entry.** Its draft has only the names that it changed, over the live catalog.

## The argument

A job already carries its definitions, and every later step reads those. The local ones are ordinary SQL that the analyst could have written out, so privacy, access, retries and receipts are as before.
A changed meaning is a changed request, so no wrong answer is reused, and no sampler is needed. A node of 0.6.0 finishes such a job with the same bytes.

The pins are in the key of a kept plan, so no plan crosses zones. The pipeline confirms its views before it charges, and the pins are compared after that. So a node that was behind can't pair an old local text with a new view, nor read a new view in UTC.

## Options that lost

None of these was built, so there are no numbers.

| Option | Why not |
|---|---|
| Put the zone in the stored request, and apply it in the binder | It is the cleaner design, and would end the rewriting of tokens. But the binder has no timestamp types, the stored request and receipts would change format, and JDBC's zone would part equal questions. See also [below](#why-the-respelling-cant-go-in-070). |
| Write views out in the query's text | Views may have three times a statement's bytes, and a receipt would lose their names. |
| Always write a view's dataset | The same query would be another job under another path. |
| Mark a project's views in a job's list, so that one name can be both a table and a view | It changes the receipt's format for a case that renaming one view solves. |
| Let one text have several statements | It was written first, and changed what an existing refusal meant. The field `then` is refused by 0.6.0, which therefore never saves half. |

## Why the respelling can't go in 0.7.0

This follows from reading, and nothing was built.

- A node of 0.6.0 must be able to finish any job that is taken beside it, and it knows no zone. JDBC sets one on every connection. So in mid-upgrade the door must respell, or refuse every query with a time.
- A query with no ID is found again by its respelled text. A request with a zone is another text, so where reuse is off it would pay again for what 0.6.0 answered, unless the old spelling is still made.

So the binder's version would stand beside the respelling for this release, and would mend no known answer. It fits a release that can first teach every node the zone, and a later one that drops the old spelling.

## What stays

Saving a view checks names and types, and not whether a job on it could run. That depends on the query that reads it.
