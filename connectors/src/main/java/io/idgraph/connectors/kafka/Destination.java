package io.idgraph.connectors.kafka;

import io.idgraph.client.EventWriter;
import io.idgraph.client.MultiTenantWriter;
import io.idgraph.client.Result;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/** Where the events of Kafka's records go. */
public interface Destination {
    CompletableFuture<Result> add(ConsumerRecord<byte[], byte[]> record, byte[] event);

    static Destination oneTenant(EventWriter writer) {
        return (_, event) -> writer.addJson(event);
    }

    static Destination namedBy(TenantSource source, MultiTenantWriter writer) {
        return (record, event) -> {
            String tenant = source.tenantOf(record, event);
            return tenant == null
                    ? CompletableFuture.completedFuture(
                            Result.refused("missing_tenant", "found no tenant in " + source))
                    : writer.addJson(tenant, event);
        };
    }
}
