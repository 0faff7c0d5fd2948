package io.github.epochkv;

import java.net.ProtocolException;
import java.util.Arrays;
import java.util.List;

/** Iterates over the fields of a protobuf message. A field that the caller does not ask for is skipped. */
final class Decoder {
    private final byte[] bytes;
    private final int end;
    private int position;
    private int wireType;
    private long number;
    /** The content of a length-delimited field lies between contentStart and position. */
    private int contentStart;

    Decoder(byte[] bytes, int start, int end) {
        this.bytes = bytes;
        this.position = start;
        this.end = end;
    }

    boolean hasRemaining() {
        return position < end;
    }

    /** Moves to the next field, and returns its field number. */
    int readField() throws ProtocolException {
        long tag = readVarint();
        wireType = (int) tag & 7;
        number = wireType == Encoder.FIXED32 ? readFixed(Integer.BYTES) : readNumber(wireType);
        contentStart = position;
        if (wireType == Encoder.BYTES) {
            skip(number);
        }
        return (int) (tag >>> 3);
    }

    long getNumber() {
        return number;
    }

    byte[] getBytes() {
        return Arrays.copyOfRange(bytes, contentStart, position);
    }

    String getText() {
        return Keys.decode(getBytes());
    }

    Decoder getMessage() {
        return new Decoder(bytes, contentStart, position);
    }

    /** Adds the elements of a repeated field, packed or not, to numbers. */
    void addNumbers(List<Long> numbers, int elementWireType) throws ProtocolException {
        if (wireType != Encoder.BYTES) {
            numbers.add(number);
            return;
        }
        Decoder packed = getMessage();
        while (packed.hasRemaining()) {
            numbers.add(packed.readNumber(elementWireType));
        }
    }

    long readVarint() throws ProtocolException {
        long value = 0;
        for (int shift = 0; shift < Long.SIZE && position < end; shift += 7) {
            byte next = bytes[position++];
            value |= (next & 0x7fL) << shift;
            if (next >= 0) {
                return value;
            }
        }
        throw new ProtocolException("the varint before offset " + position + " is truncated or too long");
    }

    private long readNumber(int type) throws ProtocolException {
        return switch (type) {
            case Encoder.VARINT, Encoder.BYTES -> readVarint();
            case Encoder.FIXED64 -> readFixed(Long.BYTES);
            default -> throw new ProtocolException("unknown wire type " + type);
        };
    }

    private long readFixed(int byteCount) throws ProtocolException {
        skip(byteCount);
        long value = 0;
        for (int index = 1; index <= byteCount; index++) {
            value = value << Byte.SIZE | bytes[position - index] & 0xff;
        }
        return value;
    }

    private void skip(long byteCount) throws ProtocolException {
        if (byteCount < 0 || byteCount > end - position) {
            throw new ProtocolException("a field has " + byteCount + " bytes, expected at most " + (end - position));
        }
        position += (int) byteCount;
    }
}
