# A Delta partition, or Spark's streaming output, doubled rows

**Found by** a trial of loading, once and with no script.

**Cause.** Such folders keep replaced files, and a log says which count. The loader looked for a log only below the folder that it was
given, and did not know `_spark_metadata`.

**Fix.** It also looks above a partition's folder, and knows Spark's streaming and Iceberg. It does not climb further, since an unrelated
`_temporary` beside an export must not stop it.

**Test.** `TestAPartOfATableWithALogStopsTheLoad`. **Cost.** Such a folder is refused even if no file in it was replaced.
