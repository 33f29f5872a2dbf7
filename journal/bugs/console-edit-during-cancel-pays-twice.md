# An edit while Run was cancelling hid the job that it then sent

**Found by** a trial of the console's fixes. The next Run missed that job, and both were charged.

**Cause.** The price was made before the job was sent, and Run trusted it.

**Fix.** That of [the second tab](console-second-tab-pays-twice.md): Run looks again.

**Test.** `TestTheForm/sees-a-job-that-came-after-the-price` covers the rule, though not these steps.
