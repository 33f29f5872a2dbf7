# A body of empty objects took a node's memory

**Found by** a tester of memory.

**How it showed.** A schema of 8 MB whose `columns` were 2.7 million times `{}` took 1.6 GB before it was refused.

**Cause.** A body is admitted at four times its length, but two bytes of a list can decode to a struct of hundreds.

**Fix.** Before any body is decoded, `checkListSizes` walks it beside its Go type and adds up its lists and maps. They may take 1 MiB and six times the body's length, and 48 MiB at most. The densest sound body, a lookup of empty values, takes 5.3 times.

**Cost.** A body over 4 KiB is parsed once more. One at the limit can still take a few times what admission counts for it.

**Test.** `TestListsThatWouldSwellAreRefusedBeforeTheyAreDecoded` and `TestTheDensestSoundBodiesAreDecoded`.
