package io.github.epochkv;

import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;

/**
 * A position in the history of one key or prefix. It stays valid across clients, failovers, moves and splits, while the
 * cluster stores that history. Its text form is that of the other clients.
 */
public final class Cursor {
    private static final int FORMAT = 1;

    final long clusterId;
    final long scopeChecksum;
    /** They cover the scope, in the order of their hashes. */
    final List<Position> positions;

    /** The version up to which a partition's events have been delivered. partition is 0 in a scope with one routing key. */
    record Position(long partition, long version) {
    }

    Cursor(long clusterId, long scopeChecksum, List<Position> positions) {
        this.clusterId = clusterId;
        this.scopeChecksum = scopeChecksum;
        this.positions = positions;
    }

    /**
     * Decodes the result of {@link #toString}.
     *
     * @throws IllegalArgumentException if {@code text} is not a cursor
     */
    public static Cursor parse(String text) {
        try {
            byte[] bytes = Base64.getUrlDecoder().decode(text);
            int end = bytes.length - Integer.BYTES;
            Decoder input = new Decoder(bytes, 0, end);
            if (input.readVarint() != FORMAT || ByteBuffer.wrap(bytes).getInt(end) != (int) Xxh3.computeHash(Arrays.copyOf(bytes, end))) {
                throw new ProtocolException("the format or the checksum is wrong");
            }
            Cursor cursor = new Cursor(input.readVarint(), input.readVarint(), new ArrayList<>());
            do {
                cursor.positions.add(new Position(input.readVarint(), input.readVarint()));
            } while (input.hasRemaining());
            return cursor;
        } catch (ProtocolException | IllegalArgumentException e) {
            throw new IllegalArgumentException(String.format("\"%.64s\" is not a watch cursor", text), e);
        }
    }

    /** Returns the text form, in URL-safe characters. */
    @Override
    public String toString() {
        Encoder output = new Encoder(0);
        output.putVarint(FORMAT);
        output.putVarint(clusterId);
        output.putVarint(scopeChecksum);
        for (Position position : positions) {
            output.putVarint(position.partition);
            output.putVarint(position.version);
        }
        byte[] content = Arrays.copyOf(output.getView(0).array(), output.getSize());
        ByteBuffer bytes = ByteBuffer.allocate(content.length + Integer.BYTES).put(content).putInt((int) Xxh3.computeHash(content));
        return Base64.getUrlEncoder().withoutPadding().encodeToString(bytes.array());
    }
}
