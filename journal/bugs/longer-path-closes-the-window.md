# A longer path closes the window of calls

## Found by

A full run of `verify --scenario slow-node`, by a model. No release had it.

## Symptom

While all nodes delayed their packets by 100 ms, the calls of four clients at 2,000 ops/s waited for 9 to 19 s. Before the link had a window, they had waited for 3 s.

## Cause

The window took the added delay for a queue, and shrank to a few calls. A longer round trip becomes the base after 50 control intervals, but an interval needs a read, so that took 8 s.

## Fix

A delay above the target that varies by under an eighth for five intervals sets no window. A queue would have shrunk with the window, or overflowed and caused retransmissions.
The longest wait was then 2.8 to 3.2 s in ten runs of that phase, against 10.7 to 19 s in six without the fix. The reconnection under a packet limit lost no lease with or without it.

Single requests to the gateways wait for 5 to 12 s in that phase, and for 2 to 6 s while the window holds the other clients back. They also exceeded 10 s before the window existed, in one run of three.
Adopting the constant delay as the base after ten intervals did not help them: 3 to 15 s. That wait keeps the scenario an expected failure. It is not traced. We suspect the scenario's timeout of 1 s for each attempt, since one exchange through a gateway then takes 400 to 600 ms.

A later trace delayed all six nodes for 40 s, under the full form's load, on five cores of a busy machine. Every gateway attempt above 350 ms was a write: 124 succeeded, mostly in 400 to 600 ms, 4 failed at 800 ms, and 49 reached the timeout of 1 s.
The scenario's caller drops its permit with each attempt, so each attempt takes two exchanges. That is probably not the whole cause: in the same run a Go client, which has neither limit, waited for 12 s.

## Test

`TestConstantDelayEndsTheWindowBeforeABacklogForms`.
