# OMOP's vocabulary

## The problem

OMOP's rows hold concept IDs, and every study names its concepts through three public tables. Athena's have about 10 million concepts and 80 million
ancestor rows. A lookup lives in the catalog's log and stops at 8 MiB, so `concept_ancestor` was refused at 400,000 rows. A category stops at 100,000 values.

## How a concept is stored

| Option | For | Against |
|---|---|---|
| The raw ID, in 32 planes (chosen) | It is an integer, so `<`, `MIN`, joins and `ORDER BY` need no code. No update of the vocabulary touches a row. An ID that the vocabulary lacks is still itself. | A set is as many spans as it has concepts. |
| A number in the hierarchy's order, in 24 planes | A set is few spans. | `a.code < b.code` and `MIN(code)` need a table of 10 million IDs in the circuit. An unknown ID has no number. Each update appends, so the order decays. |
| The rank among the IDs, in 24 planes | It keeps `<`. | An update changes every rank, and sets stay scattered. |

These are the gates of one test of 512 rows in lanes (`circuit.Lookup`), on a made-up vocabulary of a million concepts. The order is depth first by first parents.

| Concepts in the set | Raw IDs | Spans in order | Gates in order |
|---|---|---|---|
| 25 | 631 | 9 | 93 |
| 281 | 2,161 | 9 | 104 |
| 4,953 | 15,193 | 201 | 1,035 |
| 112,761 | 181,843 | 3,564 | 6,152 |

**So the order would save 7 to 30 times, where we had expected three.** The made-up hierarchy is nearly a tree, and its IDs have no runs, so it flatters the order.
Nobody has measured Athena's. We kept raw IDs in segments all the same, because they are the truth and must outlive any vocabulary. Slabs are a local copy that is
rebuilt anyway. They can hold a second, ordered copy of a concept's column with no change to stored data, and that is where this gain should be taken. It is not built.

Plain scans had bitmaps only for columns of up to 24 bits, so a concept's list became gates. Two changes mend that:

- From 2,048 spans up, the IDs that share all but their last 26 bits get a bitmap of at most 8 MB. It is priced as any wide lookup is.
- Shorter lists share the tests of each byte, so an ID takes one or two gates of its own.

A slice of concepts is allowed only up to 100,000 IDs. The scheduler takes a slice's breadth from its share of the column's values, and all of Athena is 2% of the IDs.

## An ID that the vocabulary lacks

The first version stored it as NULL. That was wrong. Sites load a part of Athena, and ATLAS tests genders, units and types by plain lists, so `gender_concept_id = 8507` found nobody.
It also needed a list of former IDs in each file, a check at each update, and a reload after it. All of that is gone.

The ID is now kept, and the load's report counts it. No answer can show it unless the query has it, because each group comes from public facts:

- If the query's conditions and joins leave a key at most 100,000 integers, those are its groups.
- Otherwise its groups are the vocabulary's concepts among them, and 0. The key becomes NULL for any other ID, so no row is dropped or counted as another concept.

## A column of few concepts

`GROUP BY gender_concept_id` gave 20,241 rows of noise with the synthetic vocabulary, and was refused with Athena's. So was gender by race with either. A Table 1 gave the mean of the IDs.

A column may now name its `domain`, whose concepts replace the vocabulary's in the second rule above. Groups still come from public facts alone. Taking the domain from the column's name
would have needed no setting, but would count a site's misfiled concepts as NULL with no way out. So the draft reads the rows, and leaves the domain out if five patients have such a concept.
A statistic's inputs get their groups by the same rules, and a covariate is then a category. Its 0 comes last: as the first level it was a regression's reference, and nobody had it.

## The file

Each table is two IDs, or an ID with a name and a code, and a number that stands for all its other columns. Those have few combinations, so a condition on them is worked
out once for each. Both IDs have an index, whose rows are two varints. The file is read where it is mapped, and the same rows give the same bytes in any order.

We did not try Pebble or roaring bitmaps. The first gives neither one hash nor the same bytes twice. The second can't hold the levels or the kind of a relationship beside an ID.

## From SQL to rows

A vocabulary's table stays unread until conditions have been pushed down. `tree/possible.go` then follows conditions and equal joins to the IDs that can matter, and the
table becomes an ordinary public relation of those rows and of the columns that are read. All later steps are those of lookups.

Dropping a row is right if it can only drop rows with the same ID above it, which a later condition drops anyway. So the search upwards stops at a window, a `LIMIT`, a full join and the padded side of a left join.

What went wrong on the way:

- A join of two of the tables was dissolved into functions of one, as a join to patients' rows is. Patients' rows were then joined to the result on no key. Such tables are now joined outright.
- A function of one column was tabulated by halving the column's range, which for a concept visits two billion codes. A function from a public table now knows its keys.

A subquery's set is kept for later queries. It is worked out under allowances of its own, so that a query is accepted or refused alike with and without that memory. A charged job could otherwise fail on another node.

An answer is filed under the query's normal form, which has the hashes of the sets and rows that were read, and not the vocabulary's. So a new vocabulary ends reuse only where those differ.

## Why no fault gives a wrong answer

The file is cut into pieces of 16 MiB, each named by its SHA-256, and the schema's revision lists them. Every node has all pieces, and maps them side by side.
The segment store could not carry them: it places files by bucket, holds each in memory whole, and maps none. The new store shares its transport, its rule for enough copies, its vault and its way of writing a file.

1. A schema names a vocabulary only after enough nodes have synced it, and any vault has it. Running nodes are waited for, so an update causes no gap.
2. A node maps only pieces that have matched their names since it started. Before each query it checks that no file has changed. A page that the disk fails to give ends that query alone. The scrub reads each piece every six hours.
3. A node without a sound mapping answers `vocabulary_unavailable`. A waiting job goes on waiting, and a charged one is put off, so neither ends for that reason.
4. A job is planned under its own revision, so it keeps its vocabulary. Revisions are kept for good, and so are their vocabularies, until the dataset is deleted.
5. A node deletes a piece only if a fresh catalog doesn't name it, and nobody has sent or confirmed it for six hours. The vault's cleaner also waits that long, and for the catalog to be shipped.

Three gaps remain. Damage that leaves a file's date and size alone shows only at the next scrub. A cleaner that is paused just before a deletion can take a piece that was sent again meanwhile, and the
leader then puts it back within the hour. And each update costs every node another copy.

## Figures

`go run ./bench/vocabulary` against one node, on eight cores that other work shared, under a cap of ε = 10.

It has 10 million concepts, 112 million ancestor rows and 32 million relationships, and 2 million rows of patients. The machine's load was over 50, so these are upper bounds. Each is one run, and
the benchmark does not check the answers.

| | Figure |
|---|---|
| The file | 2.2 GB |
| Creating the dataset, with making the tables up | 175 s and 216 s, in 5.6 GB of the steward's memory |
| A restart, until the first query of the vocabulary, with the file in the page cache | 0.75 s |
| The node's own memory after all queries, beside 1.1 GB of pages that the system can drop | 0.2 GB |
| `ILIKE '%metformin%' LIMIT 20`; a search of all names | 43 ms; 268 ms |
| Resolving a set of 80,220 | 149 ms |
| A quote with 40 sets of about 260; with the sets remembered | 53 ms; 27 ms |

| Concepts in the set | Quote of a count | The count | By concept | By name |
|---|---|---|---|---|
| 549 | 5 ms | 16 ms | 36 ms | 43 ms |
| 10,731 | 65 ms | 65 ms | 0.8 s | 1.3 s |
| 80,220 | 341 ms | 91 ms | 5.3 s | Refused as too slow for a year |

A count follows its quotes, so its set is remembered. Before the two changes to plain scans, the last count took 819 ms, and by concept 21 s. The quote with 40 sets took about 200 ms, and of what
the two changes left, half was a union of sets that sorted them again. Tens of thousands of groups are still slow, since each bit of a group's number is a list of its own.
