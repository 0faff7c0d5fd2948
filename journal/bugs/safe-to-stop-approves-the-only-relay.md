# `safe-to-stop` approves the only path to the controller

- **Found by:** an independent test, by a model.
- **Symptom:** n2 and n3 reached no controller member, and reported through n1. `safe-to-stop n1` succeeded. After a power loss of n1, its partitions did not serve, although two current copies reached each other.
- **Cause:** The check counted a relayed report like a direct one, and `NodeStatus` did not say who relays.
- **Fix:** `NodeStatus.relay_address` does. Each partition of a stopping node needs one remaining member whose report did not pass through a stopping node or controller member.
  The other can report through that one. The check is conservative: a node might find another relay. A controller of 0.4.0 sends no relay, so the check is as before.
- **Test:** `TestSafeToStopCountsDisksThatAreAboutToMatter`, `TestStatusNamesTheRelayAndTheNextMembers`.
