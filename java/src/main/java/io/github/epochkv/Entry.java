package io.github.epochkv;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.ProtocolException;
import java.time.Duration;

/** The state of a key, which is a plain value or a lease. */
public final class Entry {
    static final byte[] NO_BYTES = {};

    String key = "";
    byte[] value = NO_BYTES;
    long version;
    long token;
    String holder = "";
    long ttlMillis;
    String sessionKey = "";
    long sessionToken;
    long permitCount;
    long holderCount;

    Entry() {
    }

    /** Returns the key. */
    public String getKey() {
        return key;
    }

    /** Returns the value. The array belongs to the caller. */
    public byte[] getValue() {
        return value;
    }

    /** Returns the value, decoded as UTF-8. */
    public String getText() {
        return new String(value, UTF_8);
    }

    /** Returns the version of the key's last change, or 0 if the key is absent. The versions of a key never repeat. */
    public long getVersion() {
        return version;
    }

    /** Returns the fencing token of an exclusive lease, or else 0. */
    public long getToken() {
        return token;
    }

    /** Returns the holder of an exclusive lease, or else the empty string. */
    public String getHolder() {
        return holder;
    }

    /** Returns the time to live of an exclusive lease, or else zero. It is not the remaining time. */
    public Duration getTtl() {
        return Duration.ofMillis(ttlMillis);
    }

    /** Returns the key of the session with which this key ends, or the empty string. */
    public String getSessionKey() {
        return sessionKey;
    }

    /** Returns the number of holders of a semaphore or a read lock, or else 0. */
    public long getHolderCount() {
        return holderCount;
    }

    @Override
    public String toString() {
        return "Entry[key=" + key + ", version=" + version + ", token=" + token + ", holder=" + holder + ", " + value.length + " bytes]";
    }

    /** Decodes a Record of api/protocol.proto. */
    static Entry decode(Decoder input) throws ProtocolException {
        Entry entry = new Entry();
        while (input.hasRemaining()) {
            int field = input.readField();
            switch (field) {
                case 1 -> entry.key = input.getText();
                case 2 -> entry.value = input.getBytes();
                case 3 -> entry.version = input.getNumber();
                case 4 -> entry.token = input.getNumber();
                case 5 -> entry.holder = input.getText();
                case 6 -> entry.ttlMillis = input.getNumber();
                default -> entry.decodeSharedField(field, input);
            }
        }
        return entry;
    }

    /** Decodes a field that has the same number in a Record and in a Response. */
    void decodeSharedField(int field, Decoder input) {
        switch (field) {
            case 150 -> sessionKey = input.getText();
            case 151 -> sessionToken = input.getNumber();
            case 152 -> permitCount = input.getNumber();
            case 153 -> holderCount = input.getNumber();
            default -> { }
        }
    }
}
