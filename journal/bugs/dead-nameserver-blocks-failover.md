# With the first of two nameservers down, nothing failed over or restarted

## Found by

An independent test of deployment faults, by a model.

## Symptom

The controller elected no leader, a restarted node never registered, and `status` failed at any timeout. The second nameserver received no query.

## Cause

Each dial resolved its name under its own timeout of 2 to 4 s, and the system waits 5 s for a nameserver. Every retry began with the dead one.

## Fix

A lookup runs to its end, whatever happens to its dial, and the process keeps each name's last answer. A dial uses that answer once the lookup has taken 250 ms, or if it fails for any reason but a missing name. The handshake rejects a wrong server.

## Test

`TestDialsSurviveASilentFirstNameserver`.

## Cost

A name that the process has never resolved still waits for the system's timeouts: 5 s for each dead nameserver and search domain.
