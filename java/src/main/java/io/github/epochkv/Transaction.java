package io.github.epochkv;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.List;

/**
 * Conditions and operations on keys that all have the same <code>{tag}</code>. If every condition holds, {@link Client#commit}
 * applies the operations atomically and in order. Each method returns this object, which only one thread may use at a time.
 */
public final class Transaction {
    // The fields of Transaction, Condition, Fence and TransactionOperation in api/protocol.proto.
    private static final int CONDITIONS = 1;
    private static final int OPERATIONS = 2;
    private static final int CONDITION_KEY = 1;
    private static final int CONDITION_VERSION = 2;
    private static final int CONDITION_ABSENT = 3;
    private static final int CONDITION_TOKEN = 4;
    private static final int CONDITION_FENCE = 5;
    private static final int FENCE_LEASE_KEY = 1;
    private static final int FENCE_TOKEN = 2;
    private static final int OPERATION_KIND = 1;
    private static final int OPERATION_KEY = 2;
    private static final int OPERATION_VALUE = 3;
    private static final int OPERATION_TOKEN = 4;
    private static final int OPERATION_HOLDER = 156;
    private static final int OPERATION_TTL_MS = 157;

    private final List<Step> conditions = new ArrayList<>();
    private final List<Step> operations = new ArrayList<>();
    private boolean isWrite;
    private final List<Session> sessions = new ArrayList<>();
    private final List<Lease> releasedLeases = new ArrayList<>();
    private long clusterId;

    /** A condition, whose operation is null, or an operation. fields lacks an operation's token. */
    record Step(Operation operation, String key, long token, Encoder fields) {
    }

    /**
     * The answer to a transaction.
     *
     * @param version the version of every key that it has written, or 0 if it only reads
     * @param entries one element for each operation: what a get has read, with version 0 for an absent key, or an acquisition's token
     */
    public record Result(long version, List<Entry> entries) {
    }

    /** Creates an empty transaction. */
    public Transaction() {
    }

    /** Requires that {@code key} has {@code version}, which must be positive. */
    public Transaction ifVersion(String key, long version) {
        return addCondition(key, 0, new Encoder(0).putNumber(CONDITION_VERSION, WriteOptions.checkPositive("version", version)));
    }

    /** Requires that {@code key} does not exist. */
    public Transaction ifAbsent(String key) {
        return addCondition(key, 0, new Encoder(0).putFlag(CONDITION_ABSENT, true));
    }

    /** Requires that {@code key} is a lease with {@code token}. It also lets the operations write that key. */
    public Transaction ifToken(String key, long token) {
        return addCondition(key, token, new Encoder(0).putNumber(CONDITION_TOKEN, WriteOptions.checkPositive("token", token)));
    }

    /**
     * Requires that the fence of {@code key} has seen no token above {@code token}, and none of a lease other than
     * {@code leaseKey}, which can have any tag. A success raises the fence. It does not test whether the lease is held.
     */
    public Transaction ifFence(String key, String leaseKey, long token) {
        Encoder fence = new Encoder(0).putText(FENCE_LEASE_KEY, leaseKey).putNumber(FENCE_TOKEN, WriteOptions.checkPositive("token", token));
        isWrite = true;
        return addCondition(key, 0, new Encoder(0).putMessage(CONDITION_FENCE, fence));
    }

    /** Reads {@code key}, as the earlier operations have left it. */
    public Transaction get(String key) {
        return addOperation(Operation.GET, key, 0, new Encoder(0));
    }

    /** Sets the value of {@code key}. */
    public Transaction put(String key, byte[] value) {
        return addOperation(Operation.PUT, key, 0, new Encoder(0).putBytes(OPERATION_VALUE, value));
    }

    /** Is {@link #put(String, byte[])} with the UTF-8 encoding of {@code value}. */
    public Transaction put(String key, String value) {
        return put(key, value.getBytes(UTF_8));
    }

    /** Sets the value of {@code key}, which then ends with {@code session}. */
    public Transaction putInSession(String key, byte[] value, Session session) {
        return addOperation(Operation.PUT, key, 0, attach(new Encoder(0).putBytes(OPERATION_VALUE, value), session));
    }

    /** Removes {@code key}, if it exists. */
    public Transaction delete(String key) {
        return addOperation(Operation.DELETE, key, 0, new Encoder(0));
    }

    /** Creates an exclusive lease on a free key. {@link Client#resumeLease} makes a handle from the token in the result. */
    public Transaction acquire(String key, LeaseOptions options) {
        if (options.permitCount != 0) {
            throw new IllegalArgumentException("the options for \"" + key + "\" are shared, but a transaction acquires only exclusive leases");
        }
        Encoder fields = new Encoder(0).putBytes(OPERATION_VALUE, options.value);
        options.encodeHolderAndTtl(fields, OPERATION_HOLDER, OPERATION_TTL_MS);
        return addOperation(Operation.LEASE_ACQUIRE, key, 0, options.session == null ? fields : attach(fields, options.session));
    }

    /** Releases {@code lease}. Its handle ends with the commit, even if that fails. */
    public Transaction release(Lease lease) {
        addReleasedLease(lease);
        return addOperation(Operation.DELETE, lease.getKey(), lease.getToken(), new Encoder(0));
    }

    /** Is {@link #release} for a lease that passes to the holder named {@code successor}. */
    public Transaction transfer(Lease lease, String successor) {
        Encoder fields = new Encoder(0).putText(OPERATION_HOLDER, LeaseOptions.checkHolder(successor));
        addReleasedLease(lease);
        return addOperation(Operation.LEASE_TRANSFER, lease.getKey(), lease.getToken(), fields);
    }

    /** Ends the handles of the released leases that do not belong to committer, which ends its own when it sends the request. */
    void endHandlesOfOtherClients(Engine committer) {
        releasedLeases.stream().filter(lease -> lease.client.engine != committer).forEach(Lease::endAsReleased);
    }

    Request createRequest() {
        List<Step> steps = new ArrayList<>(conditions);
        Encoder message = new Encoder(0);
        conditions.forEach(condition -> message.putMessage(CONDITIONS, condition.fields));
        for (Step operation : operations) {
            long token = operation.token != 0 || operation.operation == Operation.GET ? operation.token : findRequiredToken(operation.key);
            steps.add(new Step(operation.operation, operation.key, token, null));
            message.putMessage(OPERATIONS, new Encoder(0).append(operation.fields).putNumber(OPERATION_TOKEN, token));
        }
        Request request = new Request(Operation.TRANSACTION, "");
        request.arguments.putMessage(Request.TRANSACTION, message);
        request.steps = steps;
        request.routingHash = Keys.computeRoutingHash(Keys.encode(request.listKeys().get(0)));
        request.isWrite = isWrite;
        request.needsConnection = isWrite && operations.stream().anyMatch(operation -> operation.operation == Operation.GET);
        request.clusterId = clusterId;
        request.sessions = List.copyOf(sessions);
        return request;
    }

    static Result createResult(Call call) {
        List<Entry> entries = call.response.records;
        List<Step> steps = call.request.steps;
        for (int index = 0; index < entries.size(); index++) {
            entries.get(index).key = steps.get(steps.size() - entries.size() + index).key;
        }
        return new Result(call.response.entry.version, List.copyOf(entries));
    }

    private void addReleasedLease(Lease lease) {
        clusterId = lease.clusterId;
        releasedLeases.add(lease);
    }

    private long findRequiredToken(String key) {
        return conditions.stream().filter(condition -> condition.token != 0 && condition.key.equals(key))
                .mapToLong(Step::token).findFirst().orElse(0);
    }

    private Encoder attach(Encoder fields, Session session) {
        session.encodeName(fields);
        sessions.add(session);
        clusterId = session.lease.clusterId;
        return fields;
    }

    private Transaction addCondition(String key, long token, Encoder fields) {
        conditions.add(new Step(null, key, token, fields.putText(CONDITION_KEY, key)));
        return this;
    }

    private Transaction addOperation(Operation operation, String key, long token, Encoder fields) {
        operations.add(new Step(operation, key, token, fields.putNumber(OPERATION_KIND, operation.number).putText(OPERATION_KEY, key)));
        isWrite |= operation.isWrite();
        return this;
    }
}
