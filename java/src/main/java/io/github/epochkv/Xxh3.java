package io.github.epochkv;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.HexFormat;

/** The 64-bit XXH3 hash, with the default secret and seed 0. */
final class Xxh3 {
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final VarHandle INTS = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
    private static final byte[] SECRET = HexFormat.of().parseHex(
            "b8fe6c3923a44bbe7c01812cf721ad1cded46de9839097db7240a4a4b7b3671fcb79e64eccc0e578825ad07dccff7221"
            + "b8084674f743248ee03590e6813a264c3c2852bb91c300cb88d0658b1b532ea371644897a20df94e3819ef46a9deacd8"
            + "a8fa763fe39c343ff9dcbbc7c70b4f1d8a51e04bcdb45931c89f7ec9d9787364eac5ac8334d3ebc3c581a0fffa1363eb"
            + "170ddd51b7f0da49d316552629d4689e2b16be587d47a1fc8ff8b8d17ad031ce45cb3a8f95160428afd7fbcabb4b407e");
    private static final long PRIME32_1 = 0x9e3779b1L;
    private static final long PRIME32_2 = 0x85ebca77L;
    private static final long PRIME32_3 = 0xc2b2ae3dL;
    private static final long PRIME64_1 = 0x9e3779b185ebca87L;
    private static final long PRIME64_2 = 0xc2b2ae3d27d4eb4fL;
    private static final long PRIME64_3 = 0x165667b19e3779f9L;
    private static final long PRIME64_4 = 0x85ebca77c2b2ae63L;
    private static final long PRIME64_5 = 0x27d4eb2f165667c5L;
    private static final long PRIME_MIX_1 = 0x165667919e3779f9L;
    private static final long PRIME_MIX_2 = 0x9fb21c651e98df25L;
    private static final int STRIPE_BYTES = 64;
    private static final int STRIPES_PER_BLOCK = 16;

    private Xxh3() {
    }

    static long computeHash(byte[] data) {
        int length = data.length;
        if (length <= 16) {
            return hashShortInput(data);
        }
        long hash = length * PRIME64_1;
        if (length <= 128) {
            for (int offset = 0; 2 * offset < length; offset += 16) {
                hash += mixPair(data, offset, 2 * offset) + mixPair(data, length - 16 - offset, 2 * offset + 16);
            }
        } else if (length <= 240) {
            for (int offset = 0; offset < 128; offset += 16) {
                hash += mixPair(data, offset, offset);
            }
            hash = applyAvalanche(hash) + mixPair(data, length - 16, 119);
            for (int offset = 128; offset + 16 <= length; offset += 16) {
                hash += mixPair(data, offset, offset - 125);
            }
        } else {
            long[] lanes = accumulateStripes(data);
            for (int lane = 0; lane < lanes.length; lane += 2) {
                hash += multiplyAndFold(lanes[lane] ^ read64(SECRET, 11 + 8 * lane), lanes[lane + 1] ^ read64(SECRET, 19 + 8 * lane));
            }
        }
        return applyAvalanche(hash);
    }

    /** Returns the upper 64 bits of the unsigned product. */
    static long multiplyHigh(long left, long right) {
        return Math.multiplyHigh(left, right) + (left >> 63 & right) + (right >> 63 & left);
    }

    private static long hashShortInput(byte[] data) {
        int length = data.length;
        if (length > 8) {
            long low = read64(data, 0) ^ read64(SECRET, 24) ^ read64(SECRET, 32);
            long high = read64(data, length - 8) ^ read64(SECRET, 40) ^ read64(SECRET, 48);
            return applyAvalanche(length + Long.reverseBytes(low) + high + multiplyAndFold(low, high));
        }
        if (length > 3) {
            long hash = read32(data, length - 4) + (read32(data, 0) << 32) ^ read64(SECRET, 8) ^ read64(SECRET, 16);
            hash = (hash ^ Long.rotateLeft(hash, 49) ^ Long.rotateLeft(hash, 24)) * PRIME_MIX_2;
            hash = (hash ^ (hash >>> 35) + length) * PRIME_MIX_2;
            return hash ^ hash >>> 28;
        }
        long hash = read64(SECRET, 56) ^ read64(SECRET, 64);
        if (length > 0) {
            hash = (data[0] & 0xffL) << 16 | (data[length / 2] & 0xffL) << 24 | data[length - 1] & 0xffL | length << 8;
            hash ^= read32(SECRET, 0) ^ read32(SECRET, 4);
        }
        hash = (hash ^ hash >>> 33) * PRIME64_2;
        hash = (hash ^ hash >>> 29) * PRIME64_3;
        return hash ^ hash >>> 32;
    }

    private static long[] accumulateStripes(byte[] data) {
        long[] lanes = {PRIME32_3, PRIME64_1, PRIME64_2, PRIME64_3, PRIME64_4, PRIME32_2, PRIME64_5, PRIME32_1};
        for (int stripe = 0; stripe < (data.length - 1) / STRIPE_BYTES; stripe++) {
            addStripe(lanes, data, stripe * STRIPE_BYTES, 8 * (stripe % STRIPES_PER_BLOCK));
            if (stripe % STRIPES_PER_BLOCK == STRIPES_PER_BLOCK - 1) {
                for (int lane = 0; lane < lanes.length; lane++) {
                    lanes[lane] = (lanes[lane] ^ lanes[lane] >>> 47 ^ read64(SECRET, 128 + 8 * lane)) * PRIME32_1;
                }
            }
        }
        addStripe(lanes, data, data.length - STRIPE_BYTES, 121);
        return lanes;
    }

    private static void addStripe(long[] lanes, byte[] data, int offset, int secretOffset) {
        for (int lane = 0; lane < lanes.length; lane++) {
            long value = read64(data, offset + 8 * lane);
            long keyed = value ^ read64(SECRET, secretOffset + 8 * lane);
            lanes[lane ^ 1] += value;
            lanes[lane] += (keyed & 0xffffffffL) * (keyed >>> 32);
        }
    }

    private static long mixPair(byte[] data, int offset, int secretOffset) {
        return multiplyAndFold(read64(data, offset) ^ read64(SECRET, secretOffset),
                read64(data, offset + 8) ^ read64(SECRET, secretOffset + 8));
    }

    private static long multiplyAndFold(long left, long right) {
        return left * right ^ multiplyHigh(left, right);
    }

    private static long applyAvalanche(long hash) {
        long mixed = (hash ^ hash >>> 37) * PRIME_MIX_1;
        return mixed ^ mixed >>> 32;
    }

    private static long read64(byte[] data, int offset) {
        return (long) LONGS.get(data, offset);
    }

    private static long read32(byte[] data, int offset) {
        return (int) INTS.get(data, offset) & 0xffffffffL;
    }
}
