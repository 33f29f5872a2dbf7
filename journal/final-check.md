# The final check of release 0.4.0

Somebody who wrote none of the product recorded what clients send and get while nodes fail under load, and checked that record against [the promises](../docs/promises.md).
[The check of 0.3.0](outside-check.md) has its own entry, and so has [the design of this one](all-features-together.md).

## To repeat it

Run these as root, with the programs that `.ci/run` installs on the `PATH`. A long round takes four to five minutes.

```bash
go test ./test/together -timeout 0 -count 20                            # the short round of CI
go test ./test/together -v -timeout 0 -rounds 10 -power-cuts
go test ./test/together -v -timeout 0 -rounds 5 -power-cuts -no-vault
go run ./test/faults/cmd/faults --rounds 6 --duration 100s --rate 200
```
