# Rejected reads multiplied the load

## Found by

A relaxed test, in its restored form.

## Symptom

A Go client sent an owner that rejected reads 92,744 requests, for a capacity of 20,000.

## Cause

A rejection limited the next batch to one call, but each success restored the owner's limit of 300, of which it accepted about 50.

## Fix

Each rejection lowers the limit to what the owner has accepted of that batch, but not below 32. It grows by one for 16 outcomes, and ends with the pauses.
The retry budget would not have sufficed: the first attempts alone were twice the capacity.

## Test

`TestRejectionsOfReadsCauseFewFurtherRequests`, which now counts 20,526 requests.

## Cost

After a rejection, a heavy client's batches stay small until a response asks for no pause.
