# Allowed inputs passed a node's memory, or stalled its catalog

**Found by** a developer of limits, with [a test of every route's largest input](../largest-inputs.md). Each figure is one run on a node of 1 GiB.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| 16 analysts' large concept sets took 1,200 MiB. | Each long plan counted as 64 MiB. | Plans of over 250 ms take turns. A set no longer makes a map that it never reads, so 600,000 concepts hold 87 MiB at their peak, and not 149. | `TestOnlyOneLargePlanIsMadeAtOnceOnASmallNode` |
| 150 free queries of 20,000 concepts, whose replies were not read, took 1,236 MiB. | Each had its rows while it waited for the memory of its reply. | They count against the open request, as a job's plan does. | `TestSlowReadersOfLargeRepliesKeepWithinMemory` |
| Six requests for a dataset's tables took 1,203 MiB. | Three of the five replies with a schema reserved nothing, and the others a fifteenth of their need. | All five are streamed. | `TestTheLargestSchemasAreStoredAndServed` |
| Six equal updates of a schema with shared lists took 94 s. | A body of 1 MiB stands for 64, and each request worked through that, and again after each rival. | Large schemas are checked in turn, and their size first. | The same |
| A list of 800,000 sources kept the catalog from deciding anything for about 10 s. | Its length was checked only after every replica had worked through it. | It is checked before it is proposed. | `TestAListOfTooManySourcesIsNeverProposed` |
| A refusal of a role had 42 MB. | It quoted its request. | Texts and messages are bounded. | `TestEachRouteTakesItsLargestInput` |
| A user was given a million groups. | Nothing but the body's 8 MiB bounded what every node keeps of a user. | That body may have 64 KiB. | The same |
| By reading: nothing bounded all schemas together. | | They may take an eighth of a node's memory. | `TestSchemasKeepToTheirShareOfMemory` |
| By reading: a node kept 1,024 to 2,048 entries of the catalog, of up to 8 MiB each, and a start held 1,024 more. | They were bounded only by number. | They are bounded by bytes too. | `TestLargeEntriesLeaveMemoryAndAreReadFromTheFile` |
| Exports after 100 updates of a schema of 4 MB took 1,793 MiB. | Each held the catalog's whole history, with a full schema for each update. | It holds one record at a time, and each dataset's newest schema. | `TestAnExportHoldsOneRevisionOfASchemaAtATime` |
| Uploads of 63 MiB with 200 columns took 1,733 MiB, and those of 199 MiB over 2 GiB. Each counted as 26 MiB. | A pool counts a take as at most a fifth of itself. | It is refused if the node can't hold it, and large ones are dealt out in turn. | `TestTheLargestUploadsAreStored` |
