package io.idgraph.connectors.kafka;

import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.header.Header;

/** Divides the memory for records that await their results. A tenant may hold a fraction of what is free, so some always is. */
final class Shares {
    /** Never passed, so a writer with a buffer of this size never blocks the thread that polls for all tenants. */
    static final int BYTES_MAX = 128 << 20;

    /** A tenant that has had no result for so long is not waited for. */
    static final long STALLED_MILLIS = 500;

    private static final int PAUSE_BYTES = BYTES_MAX / 4;
    private static final int SHARES_MIN = 32;
    private static final int RECORD_OVERHEAD_BYTES = 400;
    private static final int HEADER_OVERHEAD_BYTES = 100;

    private static final class Share {
        long bytes;
        long movedAt;
    }

    private final boolean hasManyTenants;
    private final Map<String, Share> byTenant = new HashMap<>();
    private long now;
    private long bytes;
    private long stalledBytes;
    private int stalledTenants;

    Shares(boolean hasManyTenants) {
        this.hasManyTenants = hasManyTenants;
    }

    static long bytesOf(ConsumerRecord<byte[], byte[]> record) {
        long headerBytes = 0;
        for (Header header : record.headers()) {
            byte[] value = header.value();
            headerBytes += HEADER_OVERHEAD_BYTES + header.key().length() + (value == null ? 0 : value.length);
        }
        // However many headers a record has, there is room for it in the end.
        return Math.min(headerBytes, PAUSE_BYTES)
                + RECORD_OVERHEAD_BYTES
                + (record.value() == null ? 0 : record.value().length)
                + Math.max(0, record.serializedKeySize());
    }

    /** Sets the time, and finds the tenants that have stalled. */
    void review(long millis) {
        now = millis;
        stalledBytes = 0;
        stalledTenants = 0;
        byTenant.forEach((tenant, share) -> {
            if (hasManyTenants && isStalled(tenant)) {
                stalledBytes += share.bytes;
                stalledTenants++;
            }
        });
    }

    boolean tryTake(String tenant, long more) {
        if (bytes + more > BYTES_MAX || heldBy(tenant) >= limit()) {
            return false;
        }
        Share share = byTenant.computeIfAbsent(tenant, _ -> new Share());
        share.movedAt = share.bytes == 0 ? now : share.movedAt;
        share.bytes += more;
        bytes += more;
        return true;
    }

    void release(String tenant, long freed) {
        Share share = Objects.requireNonNull(byTenant.get(tenant));
        share.movedAt = now;
        share.bytes -= freed;
        bytes -= freed;
        if (share.bytes == 0) {
            byTenant.remove(tenant);
        }
    }

    /** Whether it has room for enough to be worth a fetch. */
    boolean isHalfEmpty(String tenant) {
        return heldBy(tenant) < limit() / 2;
    }

    boolean isStalled(String tenant) {
        Share share = byTenant.get(tenant);
        return share != null && Math.abs(now - share.movedAt) >= STALLED_MILLIS;
    }

    /** Whether the cluster has enough to do for now. */
    boolean isBusy() {
        return bytes - stalledBytes > PAUSE_BYTES;
    }

    long bytes() {
        return bytes;
    }

    private long heldBy(String tenant) {
        Share share = byTenant.get(tenant);
        return share == null ? 0 : share.bytes;
    }

    private long limit() {
        return hasManyTenants ? (BYTES_MAX - bytes) / (SHARES_MIN + stalledTenants) : BYTES_MAX;
    }
}
