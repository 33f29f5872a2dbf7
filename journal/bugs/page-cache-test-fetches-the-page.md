# The test of dropping a file from memory failed by chance

**Found by** a run of CI on a busy machine. `TestADroppedFileMustBeReadFromTheDisk` expected a read that may not wait to fail, and it succeeded.

**Cause.** The test, and not the product. Such a read still starts to fetch the page, and succeeds if that ends before it looks again. With 24 copies of the test on two cores, 23 of 9,600 runs failed.

**Fix.** The test asks the system whether the page is in memory, which fetches nothing. None of 9,600 runs failed, and it fails if the file is not dropped. It is skipped on kernels before 6.5, which can't say.
