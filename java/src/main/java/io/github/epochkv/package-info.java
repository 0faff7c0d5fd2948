/**
 * A client of epochkv, a replicated key-value store for locks and leases. Start with {@link io.github.epochkv.Client}.
 */
package io.github.epochkv;
