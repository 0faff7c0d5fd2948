# What the code assumes of gRPC, net/http and TLS

A model that wrote none of the code compared it with the comments and source of Go 1.26.8 and grpc-go 1.85.0. Each "fixed"
row has a test that failed before the fix. "Holds" rests on reading, unless the row names a test or a run.

## gRPC

| Assumption | Source | Outcome |
|---|---|---|
| The library never generates a code that we define as "not applied" | `codes/codes.go` | Holds for `ABORTED`, `NOT_FOUND`, `FAILED_PRECONDITION`, `ALREADY_EXISTS`, `OUT_OF_RANGE` and `INVALID_ARGUMENT`. Only middleware generates `PERMISSION_DENIED`. |
| `ABORTED` is returned only where a retry can succeed | Our own table | **Fixed.** A watch cursor from before a restore fell into the default case. It is now `HISTORY_LOST`. |
| A transparent retry cannot repeat a write | `WithDisableRetry` | Holds: it needs an unsent or unprocessed call. A configured retry policy can, which the manual now says. |
| An oversized request is refused on its declared length | `rpc_util.go` | Holds. |
| A response fits the client's default of 4 MiB | `clientconn.go` | Holds for lists. Not for `BatchGet`, or a transaction near its limit. Documented. |
| A failure fits the client's limit on trailers | The 8 KiB default of gRPC's C core, from gruf's 2.4.2 release notes | **Fixed.** A message that quoted a 4 KiB key was sent three times, and a Go client with that limit saw `INTERNAL`. The text is cut to 1 KiB. |
| Partly received requests take at most 5 MiB for each connection | `server.go`: `maxConcurrentStreams` is `MaxUint32` | Wrong: the bound is for each call, and interceptors run after decoding. Documented. A connection has at most 65,537 streams, which bounds its goroutines. A limit low enough to bound those bytes would make renewals wait behind watches. |
| Clients may send keepalive pings | `keepalive.EnforcementPolicy` | Holds, because we replace the default of 5 minutes. |
| `Stop` may interrupt `GracefulStop` | `Server.stop` | Holds. `GracefulStop` still waits for the handlers, and all of ours end with their context. |
| No two goroutines send on one stream | `ServerStream` | Holds: only the handler does. |

## net/http

| Assumption | Source | Outcome |
|---|---|---|
| `Request.TLS` is set although `demux` did the handshake | `conn.serve` | Holds as long as the listener returns the `*tls.Conn` itself. |
| A caller's disconnection ends its wait for a lock | `Request.Context` | Holds. |
| Nothing repeats a write unasked | `Request.isReplayable`; nginx's `proxy_next_upstream` | Go's client does so only with `Idempotency-Key`, which is safe. nginx repeats `PUT` and `DELETE` by default. Documented. |

## crypto/tls, crypto/x509 and encoding/pem

| Assumption | Source | Outcome |
|---|---|---|
| `VerifyConnection` runs despite `InsecureSkipVerify`, and on resumption | `Config.VerifyConnection` | Holds. Servers also issue no session tickets. |
| A client always has `PeerCertificates[0]` | `ConnectionState` | Holds. |
| `VerifyConnection` gets the dialed host | `Config.ServerName` | Not for an IP address. Our dialer supplies it, and [the session cache](bugs/ip-address-accepts-any-member.md) does for net/http and gRPC. |
| Refusing each call is enough after a certificate's expiry | A certificate is sent only in the handshake | **Fixed.** A client with a renewed certificate stayed denied on its open connection, and a watch went on. The server now closes the connection. |
| Only the leaf can expire during a connection | Each certificate has its own `NotAfter` | **Fixed.** The whole chain is checked. |
| A reload checks what the start checks | Our own code | **Fixed.** A server accepted a client's certificate as its own. |
| A damaged PEM file is an error | `pem.Decode` | **Fixed.** It skips a truncated block, one after a byte order mark, and two that `cat` has joined on one line. An authority could so leave `ca.crt` during a rotation. |
| `Read` resumes after `EAGAIN` within a record | `readRecordOrCCS` | Holds, but only in the source: a `Temporary` error is not stored. `TestPollerDeliversFragmentedFrames` covers fragmented input; run it after each Go upgrade. |
| `Write` never sees a timeout, which would corrupt the connection | `Conn.SetWriteDeadline` | Holds: records are sealed into memory, and sent afterwards. |
| The answer to a KeyUpdate keeps its order among sealed records | `handleKeyUpdate` | Holds, and at most 16 may follow each other. A node answered a request after the `K` of `openssl s_client`. |
| No close_notify is needed | Our framing | Holds: a truncated frame is an error, and no operation succeeds by the end of a stream. |
| Traffic keys need no renewal by us | `conn.go` | Go answers a KeyUpdate but never starts one, so a link keeps one key for its lifetime. Left as it is. |

## Files as users save them

Certificates and keys were rewritten in 11 ways each, such as with CRLF or a byte order mark. All load, except empty files and
those with only CR as line ending, which are refused by name. An identity from OpenSSL works, with an RSA key in PKCS #1, an
intermediate and a text dump before the PEM block. A space after a comma in `--hosts` or `--endpoints` used to become part of
the next name; list flags are now trimmed.
