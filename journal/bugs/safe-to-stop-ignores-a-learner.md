# `safe-to-stop` ignores the learner of a move

- **Found by:** an independent test, by a model, from reading the code. It was not shown on real processes.
- **Symptom:** A move replaces n3 by n4, while n2 lags. `safe-to-stop n4` succeeds, because n4 is no member. The move completes, n4 stops, and one copy is in sync.
- **Cause:** The check of a single node looked only at the present members. The planner holds a move back for a member that is missing, but not for one that only lags, or once the epoch has begun.
- **Fix:** `PartitionStatus.next_members` names the members after the change. If a stopping node is only among those, the check applies to them. The learner of a repair still passes, since both other members work.
- **Test:** `TestSafeToStopCountsDisksThatAreAboutToMatter`, `TestStatusNamesTheRelayAndTheNextMembers`.
