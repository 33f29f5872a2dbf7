# A change that had been made was reported as refused

**Found by** a tester of the clients. After a lost reply, a swap of shared tables failed with "is not declared", and a deletion with "there is no dataset".

**Cause.** The retry was checked against a catalog that already had the change, before the group could recognise its ID.

**Fix.** Before a node refuses a guarded change of settings or of a schema, it looks for the change's ID in its log since `seen`. A node whose log lacks the change does not see its effect either. A deletion that finds no dataset succeeds if one of that name existed at `existed_at`, and has been deleted since.

**Test.** `TestARetryIsNotRefusedForWhatItsFirstCopyDid`.

**Cost.** A refusal reads the log's entries since `seen`.
