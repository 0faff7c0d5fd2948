# A default nginx resets a `Pipeline`

## Found by

An independent test of the gateway and the Python package, by a model.

## Symptom

The stream is reset, with calls unanswered, once its requests total 1 MiB.

## Cause

nginx applies `client_max_body_size` to all messages of a stream together.

## Fix

None is possible in a node: nginx counts the caller's bytes before it forwards them, and no response changes its limit. The manual names the
setting. The unanswered calls have an unknown outcome, as documented, and the Python client uses no `Pipeline`.

## Test

`TestPipelineSurvivesADefaultNginx` is an expected failure. It also checks that the setting works.

## Cost

None.

## What failed

Ending the stream before 1 MiB was rejected without a trial: a node cannot see nginx in gRPC, and the caller would still lose its stream.
