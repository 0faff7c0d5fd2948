# A Python call fails if its response takes half its timeout

## Found by

An independent test of the clients, by a model.

## Symptom

On a link of 400 kB/s, a list of 3 MB takes 7.6 s over plain gRPC. `list_prefix` raises `UnavailableError` after 15 s, and takes 23 s with `timeout=60`. 0.2.0 does the same.

## Cause

The client cancels attempts after 1, 2 and 4 s although their responses are arriving, and each retry transfers the page again.

## Fix

Open, and none was tried. grpcio does not show the progress of a unary response, so the client cannot tell a slow link from an isolated node.
A first attempt that stayed open would share the link with its retries.

## Test

`test_list_succeeds_if_its_response_takes_half_the_timeout`, an expected failure.
