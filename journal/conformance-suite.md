# A conformance suite for clients in any language

## Problem

Native clients in Python and Java repeat the Go client's rules for retries and leases. The simulator drives only `clientcore`, and the fault scenarios
call the Go client directly, so nothing would have tested those copies. Most of the rules show only when a response is lost at the right moment.

## Design

The suite drives an adapter process through JSON lines, on clusters from `localcluster` behind the proxies of `faultnet`. [The manual](../docs/internals/conformance.md) has the protocol and the cases.
Only the chosen option of each row was built, so the others have no figures.

| Question | Choice | Rejected |
|---|---|---|
| How does a client report a deadline? | `check` returns the remaining time. The suite adds it to the time at which it sent the command, which never overestimates the deadline. | A timestamp needs a clock that three runtimes share, and a hook in each client's renewal. |
| How is a wrong deadline found? | The proxy discards responses for 300 ms, and knows when each write's first attempt arrived. The deadline must not exceed that time plus the validity. | Overlapping holders show only an error above the 100 ms by which the owner delays an expiry, and only if the fault follows the slow renewal. |
| When has a lease survived a fault? | Once its deadline proves a renewal that began after the fault, and the cluster still has its token. That takes about a quarter of the TTL. | Waiting a whole TTL takes 8 to 15 s for each case. |
| How is overload produced? | The proxy adds `window`, `retry_after_ms` and `OVERLOADED`. | A real overload needs more load than a Python adapter sends, and would disturb the other cases on two cores. |
| Is it a part of `faulttest`? | No. It shares `localcluster`, `faultnet` and `history`. | The loads and checks there use the Go client's types throughout. |
| How do cases run at once? | Four subtests from goroutines | `t.Parallel` allows one for each core, although the cases mostly wait. Their times add up to about 80 s. |

## Results

On two cores of a machine with other load, the 19 cases took 19 to 23 s in each of 16 runs: eight of the Go client with UDP, and eight with `TCPOnly`. All passed.
With more competition for those cores they took up to 45 s, and 73 s under the race detector. The suite found no bug in the Go client or the servers.

`TestSuiteDetectsDefects` changes the Go adapter, its TLS configuration, or the frames between it and the nodes. It takes 16 s.

| Defect | Case | Failure |
|---|---|---|
| The deadline counts from the reply | `deadline` | It is 409 ms too late. |
| A retry has a new request ID | `lost-reply` | A put with `if_absent` fails on its own value. |
| `RESOLVE` has no effect | `unknown-write` | The late attempt overwrites the next put. |
| An unknown outcome is reported as a failure | `unknown-write` | The error is `failed`. |
| The client forgets its cluster | `foreign-cluster` | The key appears in the foreign cluster. |
| `window` is ignored | `window` | Five reads arrive within 11 µs. |
| `retry_after_ms` is ignored | `overload` | Two retries take 9 ms, instead of 600 ms each. |
| A watch omits deletes | `splits` | The history has 12 violations. |
| The certificate is loaded once | `certificate-renewal` | The lease is lost. |
| The node's certificate is not verified | `certificate-renewal` | A node of another authority answers. |

## Wrong guesses

- **The deadline's bound first included renewals that had only been sent.** The Go client's first renewal can follow the acquisition at once, which raised the bound and hid the defect. Now only delivered responses count.
- **Waiting 3 s past a certificate's expiry forces no handshake.** A node has 15 s to close the connection. The case now restarts the nodes.
- **A new filter does not see only new calls.** `unknown-write` missed the defective `RESOLVE` at that step in two of three runs. It took the first intercepted request for the late attempt, and let a retry in flight pass.
  With both corrected, it found the defect in 20 of 20 runs.
- **`overload` required one request ID for all attempts.** The Python client takes a new one after a rejection, which is safe while no attempt is in doubt. The case and the rule now allow that.
