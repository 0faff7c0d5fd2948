# With TLS, Python and Java reject some host names

## Found by

An independent test of ordinary use, by a model.

## Symptom

Every call fails.
Trigger: An endpoint or an advertised name has a final dot, in Python, or an underscore, in Java.

## Cause

Python sends the dot in its server name, which the node rejects. Java selects the JDK's `HTTPS` identification, which allows only letters, digits and hyphens.

## Fix

Python removes the dot in `TLSLayer`. Java compares a name with an underscore itself, after the handshake and before any request.
The JDK still checks all other names and IP addresses.

## Test

`test_host_name_with_a_final_dot_works_with_tls`, `TransportTest.hostNameMayHaveAnUnderscore` and `TransportTest.certificateMustNameTheDialedHost`
