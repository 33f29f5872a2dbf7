# A package, an image and Kubernetes

## The problem

An exchange's engineer had to copy a binary and a unit by hand, and had nothing for Kubernetes. The usual habits of both tools are wrong here. A package starts and restarts
its service, and a chart initializes an empty volume. For Ration the first can stop all nodes at once, and the second sells spent budget again.

The rule for all of it: **nothing that runs by itself says that a disk is new, founds a cluster, or deletes a file of a node.**

## Building

`deploy/package` is a small Go module that calls nfpm and go-containerregistry as libraries. Their commands were the other option, but they would have needed a shell script around them,
and `tar` for the layer's owners. A first build took 46 s on four busy cores. The package has 27 MB and the image 28 MB.

An S3 vault needs root certificates. A base image needs a registry. The building machine's list may have a company's private authorities. Linking a fallback list into the
program would add it to Ration's own module. So the image gets Mozilla's list from a pinned module, less the roots whose trust has an end date, which PEM cannot express.

The package owns no path under `/etc/ration` or `/var/lib/ration`, so dpkg has nothing to delete there. `systemd-sysusers` and `systemd-tmpfiles` make the user and the folders. Both
take `--root`, which lets a test run the real scripts without touching its machine.

## One StatefulSet, or one for each node

The first plan was one StatefulSet of three pods. These are reasons from Kubernetes's design, and none was measured, since no Kubernetes was at hand.

| Need | One of three pods | One for each node |
|---|---|---|
| A node has only its own key, or removing it would not shut it out | Every pod mounts every key, or uses a `subPath`, which gets no new vault keys | Its own Secret |
| A node's zone is fixed at `ration init` | The scheduler chooses later | A `nodeSelector` |
| Any node can be removed | Only one at either end | Delete it |
| Restart the next node only when the cluster is healthy | A rolling update waits only for readiness | `OnDelete`, and `ration status --wait` |

The second costs a template, and a disruption budget whose `minAvailable` must follow the number of nodes.

A Secret is read-only, so by default the mark would lie beside the data, and go back with it in a snapshot of that volume. It gets its own volume. A read-only
configuration also cannot keep the note that refuses a second `--found`. A mark that survives still refuses it, and the manual warns of the rest.

`ration user recover` left its request in the configuration folder, so it could not work in a pod. It now uses `data_dir` if that folder is read-only. The mark's folder was the other
choice, but an operator may put that where other users can write.

There is no liveness probe. A node exits when it cannot go on, and systemd does not probe it either. A probe could only add a way to kill a node that is waiting or slow.

## Checks

The test runs the unpacked image under `chroot` as its own user, with no `/proc` or `/dev`. That shows that a node needs no file which the image lacks.
The manifests were also decoded once, strictly, into the types of `k8s.io/api` v0.34.1, which finds misspelt fields and not wrong values. That module is too large to keep for one check.
