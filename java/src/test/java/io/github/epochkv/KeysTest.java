package io.github.epochkv;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** The expected numbers are those of the Go package internal/routing. */
class KeysTest {
    @Test
    void hashMatchesTheServersForEveryKeyLength() {
        byte[] data = new byte[4096];
        for (int index = 0; index < data.length; index++) {
            data[index] = (byte) (index * index * 31 + (index >> 3));
        }
        long checksum = 0;
        for (int length = 0; length <= data.length; length++) {
            checksum = checksum * 31 + Xxh3.computeHash(Arrays.copyOf(data, length));
        }
        assertEquals(0xc01b207f3273de5L, checksum);
    }

    @Test
    void onlyTheFirstNonEmptyPairOfBracesIsATag() {
        assertEquals(0x391ac4ec1a43d928L, Keys.computeRoutingHash(Keys.encode("a}{job-7}/{b}")));
        for (String key : List.of("", "a", "{", "}{", "{}{a}", "{a")) {
            assertNull(Keys.findTag(Keys.encode(key)), key);
        }
    }

    @Test
    void firstHashOfAChildSelectsIt() {
        RouteTable table = new RouteTable(3);
        Route route = table.prepareUpdate(13, 1);
        assertEquals(1537228672809129302L, table.computeFirstHash(13));
        assertEquals(route, table.findByHash(table.computeFirstHash(13)));
        assertNull(table.findByHash(table.computeFirstHash(13) - 1));
        assertNull(table.prepareUpdate(3, 9), "the route of a split partition must be ignored");
    }

    @Test
    void anyBytesSurviveTheConversionToAString() {
        Random random = new Random(1);
        for (int round = 0; round < 100_000; round++) {
            byte[] bytes = new byte[random.nextInt(8)];
            random.nextBytes(bytes);
            assertArrayEquals(bytes, Keys.encode(Keys.decode(bytes)));
        }
    }

    @Test
    void stringsThatWouldShareTheirBytesAreRejected() {
        for (int[] codeUnits : new int[][] {{0xd800}, {0xdc41}, {0xdcc3, 0xdca9}}) {
            assertThrows(IllegalArgumentException.class, () -> Keys.encode(new String(codeUnits, 0, codeUnits.length)));
        }
    }
}
