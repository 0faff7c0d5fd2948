# A Go client notices a returned owner up to 2.5 s late

**Found by** a run of the full forms of `epochkv verify`, by a model.

**Symptom.** In 3 of 10 runs of `empty-disk` and `old-disk`, a holder had not renewed 1 s after an outage of 10 s. No lease was lost.

**Cause.** The scenario's proxy discards frames, so the client's last query gets no late answer, as it would from TCP.
After 4 s of silence, queries to the owner and probes through replicas are 2 s apart, plus a poll of up to 500 ms. 0.2.0 has the same limit.

**Open.** Both scenarios keep the limit of 1 s as an expected failure. A lost lease, or a wait of over 3 s, still fails them.

**What failed.** A query after every timeout, while other nodes answer promptly. Clients that reconnect together are in that state too:
`TestReconnectingClientAddressesItsOwners` counted 106 queries, where it allows 90. Such storms cost leases, and this delay is within the promised 10 s.

## Outcome

[Pings and staggered dials](../pings-and-route-subscriptions.md) leave at most 500 ms between pings or probes. Neither scenario is an expected failure any more.
