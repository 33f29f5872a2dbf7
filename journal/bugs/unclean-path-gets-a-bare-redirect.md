# A path with two slashes got a redirect with no body

**Found by** a tester of outside reports.

**How it showed.** A base address that ended in a slash gave `//v1/jobs/j`, and a 307 without the JSON of an error.

**Cause.** Go's `ServeMux` redirects any path that is not clean.

**Fix.** One spare slash at the start is ignored. Any other such path gets `unknown_path`.

**Cost.** A client that relied on the redirect for `/v1//me` must mend its path.

**Test.** `TestAnUncleanPathGetsNoBareRedirect`.
