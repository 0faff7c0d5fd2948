package io.github.epochkv;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.net.InetAddress;
import java.net.UnknownHostException;
import org.junit.jupiter.api.Test;

class KnownAddressesTest {
    @Test
    void failedLookupReturnsTheLastAddresses() throws UnknownHostException {
        KnownAddresses known = new KnownAddresses();
        KnownAddresses.Resolver failing = host -> {
            throw new UnknownHostException(host);
        };
        assertThrows(UnknownHostException.class, () -> known.resolveHost("node1", failing));
        for (String literal : new String[] {"127.0.0.1", "127.0.0.2"}) {
            InetAddress[] expected = InetAddress.getAllByName(literal);
            assertArrayEquals(expected, known.resolveHost("node1", host -> expected));
            assertArrayEquals(expected, known.resolveHost("node1", failing));
        }
    }
}
