package io.github.epochkv;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** What a list and a watch share: one position for each partition of a scope, which follows splits. */
final class PartitionReader {
    final List<Source> sources = new ArrayList<>();

    private final Engine engine;
    private final Scope scope;
    private final Consumer<EpochKvException> failureHandler;
    private long clusterId;
    private boolean isStopped;

    /** The state in one partition. */
    static final class Source {
        final long partition;
        /** The events up to it have been delivered. It is valid once hasVersion is true. */
        long version;
        boolean hasVersion;
        Call call;
        /** The key after which a list continues. */
        byte[] startAfter = Entry.NO_BYTES;
        /** The page of a watch that has not been delivered yet, or null. */
        Response page;

        private Source(long partition, long version, boolean hasVersion) {
            this.partition = partition;
            this.version = version;
            this.hasVersion = hasVersion;
        }
    }

    /** start can be null. onFailure runs once, and no handler runs after it. */
    PartitionReader(Engine engine, Scope scope, Cursor start, Consumer<EpochKvException> onFailure) {
        this.engine = engine;
        this.scope = scope;
        failureHandler = onFailure;
        if (start == null) {
            sources.add(new Source(scope.getFirstPartition(), 0, false));
        } else if (start.scopeChecksum == scope.computeChecksum()) {
            clusterId = start.clusterId;
            start.positions.forEach(position -> sources.add(new Source(position.partition(), position.version(), true)));
        } else {
            throw new IllegalArgumentException("the cursor belongs to another key or prefix than \"" + scope.key() + "\"");
        }
    }

    Request createRequest(Operation operation, Source source) {
        return scope.createRequest(operation, clusterId, source.partition);
    }

    /**
     * Passes the response to handler, or after a split each child to restarter. The first response sets the source's version.
     * They run under the monitor of this object, which guards the sources.
     */
    void send(Source source, Request request, long deadline, Consumer<Response> handler, Consumer<Source> restarter) {
        if (!isStopped) {
            source.call = new Call(request, deadline, call -> handleEnd(source, call, handler, restarter));
            engine.start(source.call);
        }
    }

    synchronized void stop(EpochKvException cause) {
        if (!isStopped) {
            isStopped = true;
            List.copyOf(sources).forEach(source -> engine.cancel(source.call, cause));
            failureHandler.accept(cause);
        }
    }

    Cursor createCursor(List<Cursor.Position> positions) {
        return new Cursor(clusterId, scope.computeChecksum(), positions);
    }

    private synchronized void handleEnd(Source source, Call call, Consumer<Response> handler, Consumer<Source> restarter) {
        source.call = null;
        if (call.error != null) {
            stop(call.error);
        } else if (call.response.children.isEmpty()) {
            clusterId = call.request.clusterId;
            source.version = source.hasVersion ? source.version : call.response.commitVersion;
            source.hasVersion = true;
            handler.accept(call.response);
        } else {
            List<Source> children = new ArrayList<>();
            for (long partition : call.response.children) {
                // A redirect can have advanced the version of a watch.
                Source child = new Source(partition, Math.max(source.version, call.request.afterVersion), source.hasVersion);
                child.startAfter = source.startAfter;
                children.add(child);
            }
            int index = sources.indexOf(source);
            sources.remove(index);
            sources.addAll(index, children);
            children.forEach(restarter);
        }
    }
}
