package io.idgraph.client;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Some of the audit's entries, oldest first.
 *
 * @param cursor for the next page, or null at the end. A page before that may be short or empty
 * @param missingNodes those that did not answer. Each entry is on two nodes
 */
public record AuditPage(List<Entry> entries, @Nullable String cursor, List<String> missingNodes) {
    /**
     * One call, or its events of one op and tenant.
     *
     * @param at in epoch milliseconds
     * @param action the op, or else the call's {@code operationId}
     * @param status {@code ok}, {@code refused}, {@code partial}, {@code forbidden} or {@code unknown}
     */
    public record Entry(
            long at,
            String id,
            String node,
            String keyId,
            @Nullable String keyName,
            @Nullable String tenant,
            String action,
            long count,
            String status,
            @Nullable String actor) {}
}
