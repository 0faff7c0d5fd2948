# The Python package of 0.3.0 does not order its writes

- **Found by:** the design of write permits, which listed it as a known issue.
- **Symptom:** A write that had ended as unknown arrived late, and overwrote that client's next write of the key.
- **Cause:** The package cannot repeat a write with a new permit. To keep it working through an upgrade, the gateway recognized it by its metadata and waived the order.
- **Fix:** The exception is gone. `GetSeenVersion` and `Epochkv-Seen-Version`, which each write of that package needs, fail with a message that names the upgrade.
  Its bulk removals have neither, and get the ordinary rejection of a write without a permit.
  Treating the header as a permit would be safe too, but that package would then fail only when another write overtakes it, which a test before the upgrade would not show.
- **Test:** `TestDelayedWriteOfTheEarlierPythonPackageDoesNotOverwriteALaterOne`. `.ci/run upgrade` runs the real package.
