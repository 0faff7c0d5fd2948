# `lease shorten-delay` and `session revoke-all` report no effect after a partial run

- **Found by:** an independent test, by a model. It showed the first command, and read the second.
- **Symptom:** With one partition unavailable, `lease shorten-delay 0` exited with 1, "certainly not applied". An earlier partition granted leases at once, and no command lengthens a delay again.
- **Cause:** Both commands returned the error of one partition, whatever the others had done.
- **Fix:** `fanout.WriteTracker` sees the result of each write, and makes the error unknown (exit status 5) once one may have applied.
  Counting successes is not enough: the first error cancels the other partitions' writes, which then end as unknown, and only the first error is returned.
- **Test:** `TestPartialShorteningOfTheLeaseDelayHasAnUnknownOutcome`, `TestRevokeAllFailsDefinitelyOnlyIfNoWriteHasApplied`.
