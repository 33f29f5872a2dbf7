# A preview and its whole answer did not find each other

**Found by** a tester of PostgreSQL's drivers.

**How it showed.** Under `ration.error`, `LIMIT 21` paid again after `LIMIT 3`. The top rows of a `ROLLUP` were refused for having no cost. A query that
fitted waited behind its dearer preview.

**Cause.** A limit above the number of groups skipped the search for a paid preview. A plan of several SELECTs has no one error. A waiting
job was taken for paid.

**Fix.** Such a limit is treated as none. The preview of several SELECTs buys the whole answer at the top rows' cost. A query joins a
waiting job only if its own would not run now.

**Test.** `TestEveryLimitOfAPaidAnswerIsFree` and `TestAQueryThatFitsDoesNotWaitForItsDearerPreview`.
