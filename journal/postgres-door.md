# A second door, for PostgreSQL's clients

## The problem

psql hung and `pandas.read_sql` failed. The protocol is plumbing, which `pgproto3` does. The hard part is that its clients cannot name a job, and they repeat
queries freely: pools retry, and a notebook prints a result before collecting it. Over HTTP, the ID is what makes a retry free.

## Naming a job

| Option | Fault |
|---|---|
| A random ID, and rely on reuse | Pays twice where the steward has turned reuse off. |
| A hash of the request | A refused or cancelled ID stays so for ever, and a new load never gives a new answer. |
| A hash of the request and the data's version | This was the plan. But a job that waits is charged on the data as of its charge. After a load its retry has another ID, and both pay for the same data. |
| **A series of IDs for each request** | Costs lookups, about 2 log₂ n for a request with n earlier jobs. |

The first three were rejected on paper. In a series, a request runs under the first ID whose job is not *obsolete*. A job is obsolete once it has ended uncharged, or was charged on older data than its days now have.

1. Both facts are final, and a node that is behind can only fail to see them.
2. A node uses an ID only after seeing that the previous one is obsolete. So a series has at most one job that can still be charged.
3. A later job is charged on newer data than any earlier one that paid. So a series pays at most once for each version.
4. The IDs are bound to the request, so they have one home, and a partition cannot accept one twice.

A node confirms its catalog before it repeats a stored answer, or it could give one from before a load. The series adds no way to see rows: each step is an ordinary job of that analyst.

With no cost set, the request is `reuse_only` at the least power of ten that it can pay, which nearly any earlier answer beats.

## Parameters

A value becomes one quoted token, made by the planner's own lexer. So a job's stored request, its receipt and its reuse stay plain SQL, and no format changed.

## The catalog

At first each known query was matched by its shape, to spare a second engine. Every new client then failed, so [queries are now evaluated](postgres-catalog.md).

## Ports

A third port for each local node would push 50 nodes past 100 ports. Beyond 16 nodes, and for added nodes, the protocol takes the HTTP port's number on 127.0.0.2.

## Printing and then collecting

A wrong guess was that these send the same query. dbplyr 2.6 prints with `LIMIT 21`, and the first version paid twice for each such pipeline. Now the job is the query without its last `LIMIT`, and the
session cuts the rows. That is not done for [picked rows](picked-rows.md) whose intervals are shown or promised, since the whole answer's would be too narrow for them.

R was tried with Debian's RPostgreSQL. Neither that nor RPostgres could be installed from conda-forge, so CI connects over ODBC. The door was also [tried as analysts use it](postgres-trial.md).

## Speed

`BenchmarkDoors` sends new paid jobs through each door in turn, 1,500 each, to three nodes. This is one run, on a machine with three times as much work as cores, which hides small differences.

| Mean, in ms | HTTP | Simple query | Extended query, in binary |
|---|---|---|---|
| A count by sex | 6.35 | 6.08 | 5.93 |
| A count by age | 6.48 | 6.00 | 6.07 |
