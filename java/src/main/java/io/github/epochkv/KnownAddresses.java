package io.github.epochkv;

import java.net.InetAddress;
import java.net.UnknownHostException;

/** The last IP addresses of one node. Sessions end with their tickets, so a client needs them during a DNS outage too. */
final class KnownAddresses {
    private volatile InetAddress[] lastAddresses;

    interface Resolver {
        InetAddress[] resolveHost(String host) throws UnknownHostException;
    }

    /** Blocks, and returns the result of resolver, or the last successful result if that fails. */
    InetAddress[] resolveHost(String host, Resolver resolver) throws UnknownHostException {
        try {
            lastAddresses = resolver.resolveHost(host);
        } catch (UnknownHostException e) {
            if (lastAddresses == null) {
                throw e;
            }
        }
        return lastAddresses;
    }
}
