package io.github.epochkv;

import java.nio.ByteBuffer;
import java.util.Arrays;

/** Appends protobuf fields to a growing array. As in proto3, a scalar with its default value is omitted. */
final class Encoder {
    static final int VARINT = 0;
    static final int FIXED64 = 1;
    static final int BYTES = 2;
    static final int FIXED32 = 5;
    private static final int MAX_FIELD_OVERHEAD = 15;

    private byte[] bytes;
    private int size;

    Encoder(int capacity) {
        bytes = new byte[capacity];
    }

    int getSize() {
        return size;
    }

    /** Returns a view of the content from offset on, which is valid until the next change. */
    ByteBuffer getView(int offset) {
        return ByteBuffer.wrap(bytes, offset, size - offset);
    }

    /** Removes the first byteCount bytes. */
    void discard(int byteCount) {
        size -= byteCount;
        System.arraycopy(bytes, byteCount, bytes, 0, size);
    }

    Encoder putNumber(int field, long value) {
        if (value != 0) {
            putTag(field, VARINT, 0);
            putVarint(value);
        }
        return this;
    }

    Encoder putFlag(int field, boolean value) {
        return putNumber(field, value ? 1 : 0);
    }

    /** Writes 0 too, because the field can be repeated. */
    Encoder putFixed64(int field, long value) {
        putTag(field, FIXED64, 0);
        for (int shift = 0; shift < Long.SIZE; shift += Byte.SIZE) {
            bytes[size++] = (byte) (value >>> shift);
        }
        return this;
    }

    Encoder putBytes(int field, byte[] value) {
        return value.length == 0 ? this : putDelimited(field, value, value.length);
    }

    Encoder putText(int field, String value) {
        return putBytes(field, Keys.encode(value));
    }

    Encoder putMessage(int field, Encoder message) {
        return putDelimited(field, message.bytes, message.size);
    }

    /** Appends the content of other as it is. */
    Encoder append(Encoder other) {
        reserve(other.size);
        System.arraycopy(other.bytes, 0, bytes, size, other.size);
        size += other.size;
        return this;
    }

    /** Leaves room for a frame's length, and returns the argument of endFrame. */
    int beginFrame() {
        reserve(Integer.BYTES);
        size += Integer.BYTES;
        return size;
    }

    void endFrame(int start) {
        ByteBuffer.wrap(bytes).putInt(start - Integer.BYTES, size - start);
    }

    void putVarint(long value) {
        reserve(MAX_FIELD_OVERHEAD);
        long rest = value;
        for (; rest >>> 7 != 0; rest >>>= 7) {
            bytes[size++] = (byte) (rest | 0x80);
        }
        bytes[size++] = (byte) rest;
    }

    private Encoder putDelimited(int field, byte[] value, int length) {
        putTag(field, BYTES, length);
        putVarint(length);
        System.arraycopy(value, 0, bytes, size, length);
        size += length;
        return this;
    }

    private void putTag(int field, int wireType, int contentBytes) {
        reserve(contentBytes + 2 * MAX_FIELD_OVERHEAD);
        putVarint(field << 3 | wireType);
    }

    private void reserve(int byteCount) {
        if (size + byteCount > bytes.length) {
            bytes = Arrays.copyOf(bytes, Math.max(size + byteCount, 2 * bytes.length));
        }
    }
}
