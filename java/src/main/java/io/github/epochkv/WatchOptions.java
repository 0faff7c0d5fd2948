package io.github.epochkv;

import java.util.Objects;

/** Describes a watch. It is immutable: each method returns a changed copy. */
public final class WatchOptions {
    private static final WatchOptions DEFAULTS = new WatchOptions(false, false, null);

    final boolean isPrefix;
    final boolean skipsRenewals;
    final Cursor cursor;

    private WatchOptions(boolean isPrefix, boolean skipsRenewals, Cursor cursor) {
        this.isPrefix = isPrefix;
        this.skipsRenewals = skipsRenewals;
        this.cursor = cursor;
    }

    /** Returns the options of a watch that reports every later change of one key. */
    public static WatchOptions defaults() {
        return DEFAULTS;
    }

    /** Treats the key as a prefix. Unless that contains a whole <code>{tag}</code>, the watch involves all partitions. */
    public WatchOptions asPrefix() {
        return new WatchOptions(true, skipsRenewals, cursor);
    }

    /** Omits the renewals of leases. */
    public WatchOptions withoutRenewals() {
        return new WatchOptions(isPrefix, true, cursor);
    }

    /** Starts at the cursor of a list or a watch of the same key or prefix. */
    public WatchOptions after(Cursor start) {
        return new WatchOptions(isPrefix, skipsRenewals, Objects.requireNonNull(start));
    }
}
