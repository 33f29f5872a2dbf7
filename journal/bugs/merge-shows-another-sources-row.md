# A renumbering showed another source's row of a patient

**Found by** a tester of the clients. Release 0.6.0 has it.

**How it showed.** A registry and a clinic sent the same 100 patients, and queries saw the registry's rows, which had come first. After a merge into unused IDs they saw the clinic's: 100 women became 100 men, with no note.

**Cause.** A merge moved shown and waiting rows in one list. An ID with no row of its own then showed the source that was named first.

**Fix.** The node notes which source each old ID showed, and puts that one's rows first. Among several old IDs, the one with the highest rank decides. The bucket shows the first row that arrives.

**Not changed.** If another source first sends a row under the kept ID after the merge, that row waits behind the old ID's. Letting it win would have one source's load hide another's row.
In a renumbering, whichever sender moved to the new IDs first would then take over every patient. The manual said only that "the kept ID's row wins", and now says which source does.

**Test.** `TestAMergeKeepsShowingTheSameSourcesRowOfAPatient`.
