# The console could not sign on as a single-page application of Entra ID

Scripts: `entra-browser-client-cannot-sign-on`.

**Found by** a tester of sign-on.

**How it showed.** A stand-in for that provider refused the code, and the console said only "try again".

**Cause.** The node sent no `Origin`, and dropped the provider's description.

**Fix.** After that refusal the node sends the code again with the page's origin. Any refusal is shown in the provider's words. This was not tried against Entra ID itself.

**Test.** `TestTheConsoleSignsOnAtAProviderThatWantsAnOrigin`.
