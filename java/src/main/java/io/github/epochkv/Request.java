package io.github.epochkv;

import java.util.List;

/** A Request of api/request.proto. The arguments are encoded once, and the fields of an attempt for each attempt. */
final class Request {
    static final int VALUE = 7;
    static final int IF_VERSION = 13;
    static final int IF_ABSENT = 14;
    static final int HAS_VALUE = 15;
    static final int HOLDER = 16;
    static final int TTL_MS = 17;
    static final int TICKET = 18;
    static final int TRANSACTION = 20;
    static final int START_AFTER = 21;
    static final int LIMIT = 22;
    static final int KEYS_ONLY = 23;
    static final int IS_PREFIX = 24;
    static final int SKIP_RENEWALS = 26;
    static final int ROUTE_HASH = 27;
    static final int OTHER_ROUTE_HASHES = 39;
    static final int KNOWN_ROUTES = 120;
    static final int SESSION_KEY = 150;
    static final int SESSION_TOKEN = 151;
    static final int PERMIT_COUNT = 152;
    static final int IS_SESSION = 154;
    static final int SESSION_PROOF = 159;
    static final int MAX_FRAME_BYTES = 5 << 20;
    /** The largest size of the fields that are not arguments, with the frame's length. */
    static final int MAX_HEADER_BYTES = 160;
    static final int MAX_ARGUMENT_BYTES = MAX_FRAME_BYTES - MAX_HEADER_BYTES;

    private static final int CALL_ID = 1;
    private static final int OPERATION = 2;
    private static final int CLUSTER_ID = 3;
    private static final int PARTITION = 4;
    private static final int EPOCH = 5;
    private static final int KEY = 6;
    private static final int CLIENT_ID = 8;
    private static final int SEQUENCE = 9;
    private static final int SEEN_VERSION = 10;
    private static final int IS_RETRY = 11;
    private static final int TOKEN = 12;
    private static final int WAIT_MS = 19;
    private static final int AFTER_VERSION = 25;
    private static final int ALLOW_FORWARDING = 28;
    private static final int TIMEOUT_MS = 33;
    private static final int REQUESTED_CLASS = 110;
    private static final int CLASS_BACKGROUND = 2;
    private static final int QUEUED_MS = 111;
    private static final int MAX_RENEWAL_VALUE_BYTES = 4 << 10;

    final Operation operation;
    final String key;
    final Encoder arguments;
    /** The steps of a transaction: its conditions, and then its operations. */
    List<Transaction.Step> steps = List.of();
    long routingHash;
    /** The partition that the request addresses as a whole, Scope.ALL_PARTITIONS, or 0 for that of routingHash. */
    long addressedPartition;
    boolean isWrite;
    boolean hasPriority;
    /** It is true if the request only restarts a TTL, so that neither a late attempt nor a repetition does harm. */
    boolean isPlainRenewal;
    /** It is true if the response can be too large for packets. */
    boolean needsConnection;
    /** The sessions to which the request attaches keys. */
    List<Session> sessions = List.of();
    long token;
    long waitMillis;
    long afterVersion;

    /** The cluster that the request belongs to, or 0 until it has been sent to one. */
    long clusterId;
    long callId;
    long partition;
    long epoch;
    long clientId;
    long sequence;
    long seenVersion;
    boolean isRetry;
    boolean allowsForwarding;
    boolean isBackground;
    long timeoutMillis;
    long queuedMillis;

    Request(Operation operation, String key) {
        byte[] encodedKey = Keys.encode(key);
        this.operation = operation;
        this.key = key;
        arguments = new Encoder(encodedKey.length + 32).putBytes(KEY, encodedKey);
        routingHash = Keys.computeRoutingHash(encodedKey);
        isWrite = operation.isWrite();
        hasPriority = operation.hasPriority();
        isPlainRenewal = operation == Operation.LEASE_RENEW || operation == Operation.LOCK_REFRESH;
        needsConnection = operation == Operation.LIST;
    }

    Request setValue(byte[] value) {
        arguments.putBytes(VALUE, value);
        isPlainRenewal = false;
        hasPriority &= value.length <= MAX_RENEWAL_VALUE_BYTES;
        return this;
    }

    /** Attaches the key to session, unless that is null. */
    Request setSession(Session session) {
        if (session != null) {
            session.encodeName(arguments);
            clusterId = session.lease.clusterId;
            sessions = List.of(session);
        }
        return this;
    }

    /** Returns the keys that the request reads or writes, with repetitions. */
    List<String> listKeys() {
        return steps.isEmpty() ? List.of(key) : steps.stream().map(Transaction.Step::key).toList();
    }

    /** Returns the key whose state response describes. */
    String findDescribedKey(Response response) {
        int index = response.failedCondition;
        if (response.failedOperationNumber != 0) {
            index = (int) steps.stream().filter(step -> step.operation() == null).count() + response.failedOperationNumber - 1;
        }
        return index >= 0 && index < steps.size() ? steps.get(index).key() : key;
    }

    /** Returns the RESOLVE for this write. */
    Request createResolution() {
        List<String> keys = listKeys();
        Request resolution = new Request(Operation.RESOLVE, keys.get(keys.size() - 1));
        resolution.clusterId = clusterId;
        resolution.clientId = clientId;
        resolution.sequence = sequence;
        resolution.seenVersion = seenVersion;
        return resolution;
    }

    void encodeFrame(Encoder output) {
        int start = output.beginFrame();
        output.putNumber(CALL_ID, callId).putNumber(OPERATION, operation.number).putFixed64(CLUSTER_ID, clusterId)
                .putNumber(PARTITION, partition).putNumber(EPOCH, epoch);
        if (isWrite) {
            output.putFixed64(CLIENT_ID, clientId).putNumber(SEQUENCE, sequence).putNumber(SEEN_VERSION, seenVersion)
                    .putFlag(IS_RETRY, isRetry).putNumber(TOKEN, token);
        }
        output.putNumber(WAIT_MS, waitMillis).putNumber(AFTER_VERSION, afterVersion).putFlag(ALLOW_FORWARDING, allowsForwarding)
                .putNumber(TIMEOUT_MS, timeoutMillis).putNumber(REQUESTED_CLASS, isBackground ? CLASS_BACKGROUND : 0)
                .putNumber(QUEUED_MS, queuedMillis).append(arguments).endFrame(start);
    }

    @Override
    public String toString() {
        String name = listKeys().get(0);
        return operation + " of \"" + name.substring(0, Math.min(name.length(), 100)) + "\"";
    }
}
