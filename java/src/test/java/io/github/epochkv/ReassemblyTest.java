package io.github.epochkv;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;

class ReassemblyTest {
    @Test
    void reorderedPacketsYieldOnlyTheCompleteFrames() throws ProtocolException {
        Random random = new Random(1);
        byte[][] frames = new byte[3][30];
        for (byte[] frame : frames) {
            random.nextBytes(frame);
            ByteBuffer.wrap(frame).putInt(frame.length - Integer.BYTES);
        }
        // Each frame has three packets, and the first of the second frame is lost.
        List<Integer> sequences = new ArrayList<>(List.of(0, 1, 2, 4, 5, 6, 7, 8));
        for (int round = 0; round < 1000; round++) {
            Collections.shuffle(sequences, random);
            Reassembly reassembly = new Reassembly();
            Set<ByteBuffer> results = new HashSet<>();
            for (int sequence : sequences) {
                int offset = 10 * (sequence % 3);
                results.add(reassembly.addPacket(sequence, Arrays.copyOfRange(frames[sequence / 3], offset, offset + 10), offset > 0));
            }
            results.remove(null);
            assertEquals(Set.of(ByteBuffer.wrap(frames[0]), ByteBuffer.wrap(frames[2])), results, sequences.toString());
        }
    }
}
