package io.idgraph.connectors.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.idgraph.client.EventWriter;
import io.idgraph.client.MultiTenantWriter;
import io.idgraph.client.Result;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.header.Header;

/** Where the events of Kafka's records go. */
public interface Destination {
    CompletableFuture<Result> add(ConsumerRecord<byte[], byte[]> record, byte[] event);

    static Destination oneTenant(String tenant, EventWriter writer) {
        return (record, event) -> isOthers(record, tenant) ? refusedAsOthers() : writer.addJson(event);
    }

    static Destination namedBy(TenantSource source, MultiTenantWriter writer) {
        return (record, event) -> {
            String tenant = source.tenantOf(record, event);
            if (tenant == null) {
                return CompletableFuture.completedFuture(
                        Result.refused("missing_tenant", "found no tenant in " + source));
            }
            return isOthers(record, tenant) ? refusedAsOthers() : writer.addJson(tenant, event);
        };
    }

    /** A node does the same for the event's own field. */
    private static boolean isOthers(ConsumerRecord<byte[], byte[]> record, String tenant) {
        for (Header header : record.headers()) {
            byte[] named = header.key().equalsIgnoreCase("tenant") ? header.value() : null;
            if (named != null && named.length > 0 && !new String(named, UTF_8).equals(tenant)) {
                return true;
            }
        }
        return false;
    }

    private static CompletableFuture<Result> refusedAsOthers() {
        return CompletableFuture.completedFuture(Result.refused(
                "other_tenant", "the record's header \"tenant\" names another tenant than the one that it is for"));
    }
}
