package io.github.epochkv;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.CharsetDecoder;
import java.util.Arrays;

/** Converts keys between strings and bytes without loss, and finds their routing hashes. */
final class Keys {
    /** A byte that is not UTF-8 becomes this code unit plus its value, as with Python's surrogateescape. */
    private static final int ESCAPE_BASE = 0xdc00;
    private static final int REPLACEMENT_CHARACTER = 0xfffd;

    private Keys() {
    }

    static byte[] encode(String key) {
        for (int index = 0; index < key.length(); index++) {
            if (Character.isSurrogate(key.charAt(index))) {
                return encodeSurrogates(key);
            }
        }
        return key.getBytes(UTF_8);
    }

    static String decode(byte[] bytes) {
        String text = new String(bytes, UTF_8);
        if (text.indexOf(REPLACEMENT_CHARACTER) < 0) {
            return text;
        }
        CharsetDecoder decoder = UTF_8.newDecoder();
        ByteBuffer input = ByteBuffer.wrap(bytes);
        CharBuffer output = CharBuffer.allocate(bytes.length);
        while (decoder.decode(input, output, true).isError()) {
            output.put((char) (ESCAPE_BASE + (input.get() & 0xff)));
        }
        return output.flip().toString();
    }

    /** Returns the bytes between the first opening brace and the next closing one, or null if there are none. */
    static byte[] findTag(byte[] key) {
        int start = findByte(key, '{', 0) + 1;
        int end = findByte(key, '}', start);
        return end < key.length && end > start ? Arrays.copyOfRange(key, start, end) : null;
    }

    static long computeRoutingHash(byte[] key) {
        byte[] tag = findTag(key);
        return Xxh3.computeHash(tag == null ? key : tag);
    }

    private static int findByte(byte[] key, char expected, int start) {
        int index = start;
        while (index < key.length && key[index] != expected) {
            index++;
        }
        return index;
    }

    /** String.getBytes would replace an unpaired surrogate by a question mark, and so name another key. */
    private static byte[] encodeSurrogates(String key) {
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        key.codePoints().forEach(codePoint -> {
            if (Character.getType(codePoint) == Character.SURROGATE) {
                output.write(codePoint - ESCAPE_BASE);
            } else {
                output.writeBytes(Character.toString(codePoint).getBytes(UTF_8));
            }
        });
        byte[] bytes = output.toByteArray();
        if (!decode(bytes).equals(key)) {
            throw new IllegalArgumentException("\"" + key + "\" has an unpaired surrogate that escapes no invalid byte");
        }
        return bytes;
    }
}
