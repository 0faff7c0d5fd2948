# `node remove` counts an isolated node as working

- **Found by:** an independent test, by a model.
- **Symptom:** Of four nodes, n4 was drained, and n3 reached the controller but no other node. `node remove n4` succeeded, which is final, and every partition stayed on two copies.
  `status` printed "nodes 3 of 3 up" above "node n3 is down".
- **Cause:** `checkWorkingNodes` and the counts of nodes that are up took every recent report as proof that a node works. An isolated node reports, and so does one with a stalled disk.
- **Fix:** The check counts only nodes in the state `up` that can take a repair's copy. The counts in `status` omit the nodes that it calls `down`.
  A node above its quota still counts, because it keeps its copies and serves.
- **Test:** `TestRemovalCountsNoIsolatedOrStalledNodeAsWorking`.
