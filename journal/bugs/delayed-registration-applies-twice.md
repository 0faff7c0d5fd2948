# A delayed registration applied again after a rollback, and stopped its node for good

## Found by

The simulator: `random-rollbacks-with-disk-loss`, seed 7100970.

## Symptom

A node exited with "another process has registered", after which a supervisor does not restart it. It had no second process.

## Cause

A network cut delayed the reply to a registration, and the node's repetitions of it, until a rollback had lost that registration. The node accepted the lost incarnation, and the controller granted a repetition a second one.
The challenge that protects against a delayed `Register` was the node's previous incarnation, which a rollback makes valid again. A first registration had no challenge.

## Fix

The challenge includes the doubt, which is new after each rollback, and a first registration gets one too. A registered node ignores challenges, so its delayed repetitions never apply, nor do those of an earlier process.
A node that has answered the new challenge must not accept the lost reply afterwards. So it changes its nonce whenever the doubt in a challenge changes.

| Other option | Why not |
|---|---|
| Exit with a status that permits a restart, if a later reply has the node's own nonce | That reply can be lost, and the node still exits. |
| Accept only a reply with the doubt that was last heard | The seed had two delayed replies. The first would restore the lost doubt, and the second pass. |

A node that joins takes one more round trip. Between `bootstrap` and the first placement it does not, since no registration has been lost. Below cluster version 5 there is no doubt, so nothing changes.

The first version challenged those nodes too. That shifted every simulated run, and seed 1 of `TestPeakFleetReconnect` then renewed its last lease after 3.01 s, with a limit of 3 s.
Six seeds took 2.66 to 2.94 s before the change, and 2.67 to 3.01 s with it. The exemption shifted the run again, to 2.83 s, and is no fix for that: the test has little margin, and any change of timing can fail it.

## Test

`TestRegistrationThatOutlastsARollbackDoesNotStopTheNode`. Without the fix, two of its eight runs fail: the second incarnation must be the higher one, and apply before the node's first report.
