# The target on separate machines

## The questions, before any machine was borrowed

One machine has 32 cores for nodes and generators together, and its packets cross no network. It ran 130,000 workers only at a slow renewal period, and that run was invalid. So it cannot answer these:

1. Do tickets, windows and the zone rules work when every packet crosses a network with a limited packet rate? 12 nodes at a quarter of the load have the same packet rate for each node as the target, so they are the smallest cluster that shows it.
2. Where does the time go at full size: 48 nodes with 4 cores, 130,000 workers, 1,950,000 leases, 65 GB and TLS? How far is that from the limit of these machines?
3. Does that cluster keep every lease when a zone fails with the controller's leader, when the zone returns, and when all clients reconnect?
