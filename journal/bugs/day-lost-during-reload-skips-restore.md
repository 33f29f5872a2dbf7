# A day that was lost during its reload lost its record

**Found by** a trial of loads. A reload had read who was kept on its days, and every copy of them was lost before its upload came. It exited 0 with no `--restore`, and 100 patients were later kept on six days where three were allowed.

**Cause.** Only the loader asked whether a day was lost. The node took any replacement of a lost day, and had no record to carry over.

**Fix.** A loader that restores a day always sends a list of doubted patients, if need be of nobody. The node refuses a lost day without one, so the load begins again, and then asks for `--restore`.

**Cost.** Eight bytes in a restored block.

**Test.** `TestADayThatIsLostDuringItsReloadNeedsARestore`. My first try at it lost the day at the first report of progress, which comes after the upload.
