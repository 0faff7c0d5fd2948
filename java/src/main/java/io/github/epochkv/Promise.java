package io.github.epochkv;

import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * The future of an operation. If the program completes it, as cancel and orTimeout do, the operation is aborted.
 * That reaches the event loop before anything that the program starts afterwards.
 */
class Promise<T> extends CompletableFuture<T> {
    /** Aborts the operation. Only the event loop uses it. */
    Consumer<EpochKvException> abortHandler = cause -> { };
    private final Engine engine;
    private volatile boolean isAborted;

    Promise(Engine engine) {
        this.engine = engine;
    }

    void succeed(T value) {
        engine.completions.add(() -> super.complete(value));
    }

    /** Runs onDiscard if the program has completed the future first, and so never gets value. */
    void succeed(T value, Runnable onDiscard) {
        engine.completions.add(() -> {
            if (!super.complete(value)) {
                onDiscard.run();
            }
        });
    }

    /** The failure that an abort causes must not overtake the program's own completion. Only the event loop may call it. */
    void fail(EpochKvException error) {
        if (!isAborted) {
            engine.completions.add(() -> super.completeExceptionally(error));
        }
    }

    @Override
    public boolean cancel(boolean mayInterruptIfRunning) {
        abortOperation();
        return super.cancel(mayInterruptIfRunning);
    }

    @Override
    public boolean complete(T value) {
        abortOperation();
        return super.complete(value);
    }

    @Override
    public boolean completeExceptionally(Throwable error) {
        abortOperation();
        return super.completeExceptionally(error);
    }

    private void abortOperation() {
        if (!isDone()) {
            isAborted = true;
            engine.loop.execute(() -> abortHandler.accept(new EpochKvException(ErrorCode.UNAVAILABLE, "the caller has cancelled it")));
        }
    }
}
