package io.github.epochkv;

import java.net.ProtocolException;

/**
 * One committed change of a key.
 *
 * @param type the kind of change
 * @param entry the new state, with the version of the change. After the end of a lease it has that lease's token and holder.
 * @param isRevocation whether an administrator has caused a {@link Type#RELEASE}
 */
public record Event(Type type, Entry entry, boolean isRevocation) {
    /** The kinds of changes. */
    public enum Type {
        /** A kind that a later release has added. */
        UNSPECIFIED,
        /** A put, also under a lease. */
        PUT,
        /** The deletion of a plain value. */
        DELETE,
        /** The start of a lease. */
        ACQUIRE,
        /** The renewal of a lease. */
        RENEW,
        /** The release or revocation of a lease. */
        RELEASE,
        /** The expiry of a lease. */
        EXPIRE
    }

    /** Decodes an Event of api/protocol.proto, whose types have the order of Type. */
    static Event decode(Decoder input) throws ProtocolException {
        Type[] types = Type.values();
        long type = 0;
        Entry entry = new Entry();
        boolean isRevocation = false;
        while (input.hasRemaining()) {
            switch (input.readField()) {
                case 1 -> type = input.getNumber();
                case 2 -> entry = Entry.decode(input.getMessage());
                case 3 -> isRevocation = input.getNumber() != 0;
                default -> { }
            }
        }
        return new Event(type >= 0 && type < types.length ? types[(int) type] : Type.UNSPECIFIED, entry, isRevocation);
    }
}
