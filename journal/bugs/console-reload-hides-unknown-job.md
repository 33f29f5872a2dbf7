# A reload without a majority hid a job whose outcome was unknown

**Found by** a trial of the console's fixes. The page was one line of error, with no ID or link.

**Cause.** Only silence showed the open jobs, and a 503 is a reply.

**Fix.** A page that fails with 503 names them too, with the links.

**Test.** `TestOutages/names-its-jobs-after-a-reload`.
