# Failed sends abort an idle connection

## Found by

An independent test of the gateways, by a model.

## Symptom

A gRPC `Lock` waited while a firewall on the node's host dropped its output for 28 s. The grant came after 27 s. The node's socket then was gone, and 15 s after the cut the caller
had neither a grant nor an error. Release 0.2.0 does the same. If the packets are lost elsewhere, the grant arrives.

## Cause

Inferred from the timing: the listener's keepalive sends a probe after 6 s, and then each second. Linux counts them together with the probes for unsent output,
of which it [allows 15](failed-sends-abort-connection.md). So after about 21 s, the first failed send aborts the connection.

## Fix

Open. With a probe every 8 s, the test passes. That was discarded: the node would find abandoned connections that much later after an outage, and their replacements
could take it to its connection limit.

## Test

The expected failure `TestIdleConnectionSurvivesFailedSends` uses an accepted socket without a route.
