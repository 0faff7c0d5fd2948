# A Python watch stayed on a node that kept rejecting it

## Found by

An independent test of the clients and connectors, by a model.

## Symptom

A watch that ended with `OVERLOADED` resumed on the same node without a limit, although the others had room.

## Cause

`OVERLOADED` moves no call, and the first response of each attempt reset the backoff.

## Fix

From its second rejection on, a watch or an observer tries the endpoints in turn. The client's other calls stay. The backoff grows until 30 s pass without a rejection.

## Test

`test_watch_leaves_a_node_that_stays_overloaded`, `test_watch_backs_off_although_each_attempt_starts`.

## Cost

A client with rejected watches can have a connection to each endpoint.
