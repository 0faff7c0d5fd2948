# Holders overlap during an upgrade from 0.3.0

- **Found by:** the design of reservations, whose manual listed it as a limit of cluster version 3.
- **Symptom:** At that version, a revocation freed the key at once, so the next holder overlapped with the revoked one. The controller adopted no lost change,
  and `controller recover`, `restore` and `partition accept-loss` were rejected.
- **Cause:** Each fix needs a record that a process of 0.3.0 cannot read, and release 0.4.0 served beside such processes.
- **Fix:** A cluster serves only from version 4 on. A lower one is [migrated](../oldest-supported-release.md#raising-the-floor-to-040) after a stop of all processes.
- **Test:** `TestNodeRegistersWithAnEarlierControllerOnlyFromTheMinimumVersion`, `TestMigrationCommitsNothingUntilEveryProcessIsUpgraded`, and `.ci/run upgrade`.
