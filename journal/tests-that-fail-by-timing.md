# Tests that fail by timing

## The problem

CI runs about 1,650 tests at once, on a machine whose cores and disk are then overloaded. About one run in three failed, each time in
one test. This file covers the failures that timing can cause in `internal`, `client`, `python`, and the end-to-end tests that are not
about faults.

## The method

Running a test again and again finds little, since the rates are below one in a hundred and a run costs up to minutes. So the stalls
were made likelier, mostly by sleeping, which costs no processor time.

| Stall | How it was made |
|---|---|
| One goroutine | `go build -overlay` patched Go's runtime, for the tests and their nodes. A goroutine slept 0.1 to 200 ms at a random lock, channel operation, `go` statement, read or write. The chance grew with the time since that call stack last ran, so rare steps were delayed most. |
| The disk | The same overlay held every sync of every process for up to 3 or 6 s, a quarter of the time |
| A process | A script stopped the test, one of its children or all of them for up to 3 s, about a quarter of the time |
| The browser | The test slept 700 ms before half of its steps, and the page up to 900 ms around a quarter of its requests |
| One suspect | A delay or failure was planted where reading the code suggested a race |

The runs used 2, 4 or 32 threads, on a shared machine at a load of 150 to 1,000. Besides that, the tests with timers, goroutines or
sockets were read, and the product's timeouts were listed, to find the tests that need something to happen within one.

Reading found about half of what follows, since a stall must hit a window of milliseconds, and a clash over a port needs another package.

## Findings

A dash means that the failure was found by reading, and never seen.

| Test | Before | Cause | Change | After |
|---|---|---|---|---|
| `client`: a reply that keeps coming, a busy node, a silent node | 39, 2 and 1 of 100 runs, with stops of up to 1 s | They assume that 0.5 to 3 s don't pass between two steps | These and six like them run on a false clock, over pipes | 0 of 100 |
| `client`: requests are spread | 1 of 11, with stops of up to 2.5 s | A stall makes the client shun a sound node | The same | 0 of 100 |
| `replica`: a second founding | Once. A new test with slow syncs failed at its first run. | [A bug in the product](bugs/move-shown-before-it-was-saved.md) | A move shows only once it is saved | 0 of 10 |
| Every test with MinIO | - | Its port was probed, and then free until MinIO had started. Of 60,000 requests for any free port, 6 got that one. | The test keeps the port bound | 0 of 60,000 |
| Any test that starts a node | - | R's test listened for seconds on a random port among those that other tests have claimed | Go gives it a listener | |
| Any test whose stopped node lacks its mark file | - | The test of a machine's memory cleaned the folder that all nodes share | It cleans a folder of its own | |
| `test/clients`: nobody listens | - | Another test could take the closed port | It uses a claimed one | |
| Offers, in `test/jobs`, `test/clients`, `test/postgres`, Python and the console | - | A node leaves out an offer that takes over 250 ms | They ask again | With two offers of three dropped, one browser test ran out of its six tries. It now has 14. |
| `test/postgres`, `test/access`, erasures in `test/jobs` | Once in `test/postgres` | A raw request took 58000 or 503 as final | It is repeated, as the manual says | 0 of 17 runs of the first two |
| `test/postgres`: a cancel stops a script | - | The script could end before the cancel was sent | It tries again if the spend shows that | |
| `test/jobs`: a job expires | - | Its patience of 1 s could end before its first reply | It may be expired if that second has passed | |
| `pipeline`: callers who leave | - | It counted scans before the first had to begin | It awaits one | |
| `transport`: a silent node | Once in CI, and 150 of 150 with 2 ms planted before bytes count as heard | A note of lateness follows a connection's first reply, and counted as a sign of life. The first fix slept for it. | A second call, which must come after the note | 0 of 150 |
| `transport`: calls of any size, and so any test on its network | Once under the race detector, and with 3.5 s planted in the handshake | A handshake had 3 s, even on a network that loses nothing | There it has 24 s | Passes with the plant |
| `transport`: a warning | 1 of about 280, and 20 of 20 with a stop of 3.3 s | The handshake with the silent node timed out before it counted as quiet, so nobody warned | The nodes connect before the silence | 0 of 20 with that stop |
| `blockstore`: pinned blocks, and churn | Once each, under the race detector with a stalling disk | Thousands of files were still moving after 40 s | The 40 s count from the last file that moved | |
| `test/postgres`: pandas | 1 of 9, with stalls of the disk and the processes | A list of tables needs a write within 4 s | The script runs again if the node says to | 0 of 10 |
| The console: shared tables | 1 of 3, likewise | A change had 4 s, and the test sent its form once | It sends the form until the change shows | 0 of 3 |
| The console | - | It found a field and used it in two steps, could read a download that was still empty, and left a page during a request | One step, and two more conditions | |

## What is left

These failed only when a process had a few percent of a core and was stopped as well. They were left alone.

- Creating the health dataset takes a node about 0.5 s of processor time, and the client allows 10 s a try. It passes on nodes that run a
  tenth of the time. The manual's examples give up after the default 30 s.
- Two tests of `answerstore` write thousands of answers at once, and each write has 20 s.

A job pays if it cannot read a shared table within 2 s, so a stall of that length in the read fails a test that expects a free answer.
That was the only kind of failure in the end-to-end tests and Python when nine of the product's timeouts of up to 2 s were made to end
at once, one time in five.

## Wrong guesses

- A large schema's proposal is sent again every 200 ms, so creating it seemed to feed its own overload. A node that ran a tenth of the
  time used 0.50 s for it, against 0.41 s.
- The tests of a scan's memory seemed to depend on what `sync.Pool` had kept. They pass with the pools emptied.
- The bench's crowded trace lasts 0.2 s, so a stall seemed able to leave it with no answer. Each client sends one job whatever the time.
