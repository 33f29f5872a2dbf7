# A whole export showed a shard that was out of reach as empty

**Found by** a trial of the operator's tools. A dataset's first day on one shard was loaded and sold while another shard's nodes were down. Then the two sides changed places.
`ration audit export` succeeded without that job, and both verifiers passed it.

**Cause.** A silent shard is written as empty if it has no day of the dataset, so that a frozen shard doesn't end every export. The node judged that by its own copy of the catalog, which lacked the load.

**Fix.** The rule that holds elsewhere: a node says that something doesn't exist only once a majority of the catalog has confirmed its copy. Otherwise the shard is absent.

**Cost.** With both a shard and the catalog out of reach, every dataset's export needs `--partial`.

**Test.** `TestAnExportCallsNoSilentShardEmptyByAnOldCatalog`, and the trial's script.
