# Ordinary IDs of one system were refused

Found by a trial of the fixes to loading. Check letters, `1.01` beside `10.01`, unpadded hashes and sites before a short hash stopped as two forms.

**Cause.** Only hexadecimal could stand beside digits, and one needless zero fixed the length of the whole ID.

**Fix.** Any letter after a digit can stand for a digit, if it makes the ID no longer. A zero fixes only the width of its part, before or after the last mark, and none inside a long hash. `TestTheIDsOfOneSystemHaveOneForm` shows it. A first try still refused a hash whose letters all came first, which only the script on a cluster showed.

**Cost.** Not mended: hexadecimal under 12 digits of varying length still needs `--exact-ids`.
