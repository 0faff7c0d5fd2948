package io.github.epochkv;

import java.io.ByteArrayOutputStream;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.util.TreeMap;

/** Joins the packets of the responses that span several, in whatever order they arrive. */
final class Reassembly {
    /** It holds four responses of the largest size. The oldest packets are dropped first. */
    private static final int MAX_PART_COUNT = 64;

    private final TreeMap<Integer, Part> parts = new TreeMap<>();

    private record Part(byte[] payload, boolean isContinuation) {
    }

    /** Returns the frame that the packet completes, or null. */
    ByteBuffer addPacket(int sequence, byte[] payload, boolean isContinuation) throws ProtocolException {
        parts.put(sequence, new Part(payload, isContinuation));
        if (parts.size() > MAX_PART_COUNT) {
            parts.pollFirstEntry();
        }
        int start = sequence;
        while (parts.containsKey(start) && parts.get(start).isContinuation) {
            start--;
        }
        ByteArrayOutputStream joined = new ByteArrayOutputStream();
        int end = start;
        for (; parts.containsKey(end) && (end == start || parts.get(end).isContinuation); end++) {
            joined.writeBytes(parts.get(end).payload);
        }
        ByteBuffer frame = ByteBuffer.wrap(joined.toByteArray());
        if (!Link.hasFrame(frame)) {
            return null;
        }
        parts.subMap(start, end).clear();
        return frame;
    }
}
