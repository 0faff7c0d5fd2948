package io.github.epochkv;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.net.ProtocolException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;

class InputTest {
    @Test
    void invalidArgumentsThrowAtOnce(@TempDir Path emptyDirectory) {
        List<Executable> calls = List.of(
                () -> Client.builder(""), () -> Client.builder("host"), () -> Client.builder("a:1,"), () -> Client.builder("http://a:1"),
                () -> Client.builder("a:65536"), () -> Client.builder("a:1").clusterId("xyz"), () -> Client.builder("a:1").clusterId("0"),
                () -> Client.builder("a:1").requestTimeout(Duration.ZERO), () -> Client.builder("a:1").tlsDirectory(emptyDirectory).build(),
                () -> WriteOptions.defaults().ifVersion(0), () -> WriteOptions.defaults().withToken(0), () -> new Transaction().ifToken("a", 0),
                () -> LeaseOptions.defaults().withTtl(Duration.ofMillis(99)), () -> LeaseOptions.defaults().withPermits(0),
                () -> LeaseOptions.defaults().withHolder(""), () -> new Transaction().acquire("a", LeaseOptions.defaults().asShared()),
                () -> Cursor.parse(""), () -> Cursor.parse("!"), () -> Cursor.parse("AQEBAQEAAAAA"));
        for (int index = 0; index < calls.size(); index++) {
            assertThrows(IllegalArgumentException.class, calls.get(index), "call " + index);
        }
    }

    @Test
    void malformedResponsesCauseOnlyProtocolExceptions() {
        Random random = new Random(1);
        int rejectionCount = 0;
        for (int round = 0; round < 200_000; round++) {
            byte[] bytes = new byte[random.nextInt(12)];
            random.nextBytes(bytes);
            try {
                Response.decode(new Decoder(bytes, 0, bytes.length));
            } catch (ProtocolException e) {
                rejectionCount++;
            }
        }
        assertTrue(rejectionCount > 100_000, rejectionCount + " rejections");
    }

    @Test
    void unknownFieldsAreSkippedAndAnUnknownStatusLeavesTheWriteInDoubt() throws ProtocolException {
        Encoder output = new Encoder(0).putText(999, "later").putFixed64(998, 1).putNumber(2, 99).putNumber(1, -1);
        Response response = Response.decode(new Decoder(output.getView(0).array(), 0, output.getSize()));
        assertEquals(-1, response.callId);
        assertEquals(Status.IN_DOUBT, response.status);
    }
}
