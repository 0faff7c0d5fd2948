# A large Java put waits for 12 s before it uses a relay

## Found by

An independent test of the clients under packet loss and partial cuts, by a model.

## Symptom

Only the client's packets to the owner are dropped. A put of 1 MB took 12.3 and 12.9 s, although a partial cut may cost 10 s at most. Small puts take 1.3 s, as this one did before [the fix for slow links](java-repeats-large-put.md).

## Cause

`Engine.checkAttempt` uses a relay only after `uploadEndsAt`, which assumes 80 KiB a second, whatever the link has shown.

## Fix

Once a relay has reached the owner, the client opens a second TCP connection to the owner's address, without a handshake. A SYN does not wait behind the upload.
If three get no answer in 4 s, and the node has sent nothing else, the link is closed, and the put goes to the relay. It now takes 5.4 s. A slow link costs its node one accepted connection in 4 s.

A shorter limit would repeat the put on slower links again. The JDK does not show a socket's acknowledged bytes, and its buffer can take the whole value at once. A ping over UDP would not serve `tcpOnly`.

If only the old connection is dead, or a proxy accepts the new one, the put still waits 12 s. That is a [known issue](../../docs/known-issues.md#a-large-java-put-waits-long-on-a-dead-connection).

## Test

`PathTest.largePutUsesARelayIfThePathToItsOwnerIsCut`. The remainder has the expected failure `PathTest.largePutLeavesADeadConnectionWithinTheBoundOfAFailover`.
