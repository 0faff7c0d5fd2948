package io.github.epochkv;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.util.Arrays;
import javax.crypto.AEADBadTagException;
import javax.crypto.Cipher;
import javax.crypto.Mac;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;

/** Protects the packets of one datagram session, as "Keys" in docs/internals/protocol.md describes. */
final class SessionCipher {
    static final int HEADER_BYTES = 16;
    static final int TAG_BYTES = 16;
    static final int SEQUENCE_OFFSET = 12;

    private static final String HMAC = "HmacSHA256";
    private static final int KEY_BYTES = 16;
    private static final int IV_BYTES = 12;

    private final Cipher cipher;
    private final SecretKeySpec key;
    private final byte[] iv;

    /** nonces holds the client's and then the node's. */
    SessionCipher(byte[] secret, int joinBytes, byte[] nonces) throws GeneralSecurityException {
        // HKDF without a salt. One block of its expansion has the key and the IV.
        Mac mac = Mac.getInstance(HMAC);
        mac.init(new SecretKeySpec(new byte[mac.getMacLength()], HMAC));
        mac.init(new SecretKeySpec(mac.doFinal(secret), HMAC));
        mac.update("epochkv session".getBytes(US_ASCII));
        mac.update(ByteBuffer.allocate(Short.BYTES).putShort((short) joinBytes).array());
        mac.update(nonces);
        byte[] material = mac.doFinal(new byte[] {1});
        key = new SecretKeySpec(material, 0, KEY_BYTES, "AES");
        iv = Arrays.copyOfRange(material, KEY_BYTES, KEY_BYTES + IV_BYTES);
        cipher = Cipher.getInstance("AES/GCM/NoPadding");
    }

    /** Appends the encryption of payload to packet, which holds a header with a new sequence number. */
    void seal(ByteBuffer packet, ByteBuffer payload) throws GeneralSecurityException {
        initialize(Cipher.ENCRYPT_MODE, packet.array(), HEADER_BYTES);
        cipher.doFinal(payload, packet);
    }

    /** Returns the decryption of what follows the first clearBytes of packet, or null if that is not authentic. */
    byte[] open(ByteBuffer packet, int clearBytes) throws GeneralSecurityException {
        if (packet.limit() < clearBytes + TAG_BYTES) {
            return null;
        }
        initialize(Cipher.DECRYPT_MODE, packet.array(), clearBytes);
        try {
            return cipher.doFinal(packet.array(), clearBytes, packet.limit() - clearBytes);
        } catch (AEADBadTagException e) {
            return null;
        }
    }

    private void initialize(int mode, byte[] packet, int clearBytes) throws GeneralSecurityException {
        byte[] nonce = iv.clone();
        nonce[0] ^= packet[0];
        nonce[1] ^= packet[1];
        for (int index = 0; index < Integer.BYTES; index++) {
            nonce[IV_BYTES - Integer.BYTES + index] ^= packet[SEQUENCE_OFFSET + index];
        }
        cipher.init(mode, key, new GCMParameterSpec(TAG_BYTES * Byte.SIZE, nonce));
        cipher.updateAAD(packet, 0, clearBytes);
    }
}
