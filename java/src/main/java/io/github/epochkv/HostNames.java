package io.github.epochkv;

import java.net.InetAddress;
import java.net.UnknownHostException;

/**
 * Resolves a name after its address has failed. The JVM keeps each result for 30 s, which outlasts a lease, and has no
 * call that bypasses that cache. But the cache distinguishes upper and lower case, which resolvers do not (RFC 4343).
 */
final class HostNames {
    private static final int VARIANT_BITS = 6;
    /** The variants repeat after at least this long, when the JVM has dropped their first results. */
    private static final long MIN_CYCLE_SECONDS = 32;

    private HostNames() {
    }

    /** Blocks, and returns the addresses from the first lookup of the present variant of host. */
    static InetAddress[] resolveAgain(String host) throws UnknownHostException {
        try {
            return InetAddress.getAllByName(selectVariant(host, System.nanoTime() / Clock.SECOND));
        } catch (UnknownHostException e) {
            return InetAddress.getAllByName(host); // The JDK's own reader of a hosts file compares the case.
        }
    }

    /** Returns the variant for the time seconds. A short name has few, so each lasts longer: 2 s with four letters, and 16 s with one. */
    static String selectVariant(String host, long seconds) {
        long letterCount = Math.min(host.chars().filter(Character::isLetter).count(), VARIANT_BITS);
        return varyCase(host, Math.floorDiv(seconds, Math.max(MIN_CYCLE_SECONDS >> letterCount, 1)));
    }

    /** Inverts the case of the first letters of host that the bits of variant select. An IPv6 address stays as it is. */
    static String varyCase(String host, long variant) {
        char[] characters = host.toCharArray();
        int bitIndex = host.contains(":") ? VARIANT_BITS : 0;
        for (int index = 0; index < characters.length && bitIndex < VARIANT_BITS; index++) {
            if (Character.isLetter(characters[index]) && (variant >> bitIndex++ & 1) != 0) {
                characters[index] ^= 'a' - 'A';
            }
        }
        return new String(characters);
    }
}
