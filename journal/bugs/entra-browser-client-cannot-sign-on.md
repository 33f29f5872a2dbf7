# The console could not sign on as a single-page application of Entra ID

Scripts: `entra-browser-client-cannot-sign-on`.

**Found by** a tester of sign-on.

**How it showed.** A stand-in for that provider refused the code, and the console said only "try again".

**Cause.** The node sent no `Origin`, and dropped the provider's description.

**Fix.** The first fix sent the code again with the page's origin after that refusal, but a provider may take each code only once. So the node now names the origin at once if the provider's address is like Entra ID's.
If that guess is refused, the node remembers it, and the console fetches a new code. Naming the origin to every provider would have changed what works today. This was not tried against Entra ID itself.

**Test.** `TestACodeIsSentOnceAndInTheWayThatItsProviderWants`, and `TestSingleSignOn` in a browser.
