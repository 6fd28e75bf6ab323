package io.idgraph.connectors.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.idgraph.client.EventWriter;
import io.idgraph.client.IdgraphException;
import io.idgraph.client.MultiTenantWriter;
import io.idgraph.client.Result;
import io.idgraph.client.Tenant;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.header.Header;

/** Where the events of Kafka's records go. */
public interface Destination {
    /** Stands for the tenant of a record that names none, or something that cannot be one. */
    String NO_TENANT = "";

    boolean hasManyTenants();

    String tenantOf(ConsumerRecord<byte[], byte[]> record, byte[] event);

    /** Two destinations have the same only if {@link #tenantOf} gives the same for every record. */
    String naming();

    /** The tenant is what {@link #tenantOf} gave. */
    CompletableFuture<Result> add(String tenant, ConsumerRecord<byte[], byte[]> record, byte[] event);

    static Destination oneTenant(String name, EventWriter writer) {
        return new Destination() {
            @Override
            public boolean hasManyTenants() {
                return false;
            }

            @Override
            public String tenantOf(ConsumerRecord<byte[], byte[]> record, byte[] event) {
                return name;
            }

            @Override
            public String naming() {
                return "always " + name;
            }

            @Override
            public CompletableFuture<Result> add(String tenant, ConsumerRecord<byte[], byte[]> record, byte[] event) {
                return isOthers(record, name) ? refusedAsOthers() : writer.addJson(event);
            }
        };
    }

    static Destination namedBy(TenantSource source, MultiTenantWriter writer) {
        return new Destination() {
            @Override
            public boolean hasManyTenants() {
                return true;
            }

            @Override
            public String tenantOf(ConsumerRecord<byte[], byte[]> record, byte[] event) {
                String named = source.tenantOf(record, event);
                return named != null && Tenant.isName(named) ? named : NO_TENANT;
            }

            @Override
            public String naming() {
                return source.toString();
            }

            @Override
            public CompletableFuture<Result> add(String tenant, ConsumerRecord<byte[], byte[]> record, byte[] event) {
                String named = tenant.equals(NO_TENANT) ? source.tenantOf(record, event) : tenant;
                if (named == null) {
                    return CompletableFuture.completedFuture(
                            Result.refused("missing_tenant", "found no tenant in " + source));
                }
                return isOthers(record, named) ? refusedAsOthers() : addUnlessDeleted(writer, named, event);
            }
        };
    }

    /** A deleted tenant must not stop the others. Its events that were waiting are refused, like those of an unknown one. */
    private static CompletableFuture<Result> addUnlessDeleted(MultiTenantWriter writer, String tenant, byte[] event) {
        try {
            return writer.addJson(tenant, event)
                    .exceptionallyCompose(thrown -> isDeletion(thrown)
                            ? CompletableFuture.completedFuture(
                                    Result.refused(IdgraphException.TENANT_DELETED, thrown.getMessage()))
                            : CompletableFuture.failedFuture(thrown));
        } catch (IdgraphException earlier) {
            if (!isDeletion(earlier)) {
                throw earlier;
            }
            writer.resume(tenant);
            return addUnlessDeleted(writer, tenant, event);
        }
    }

    private static boolean isDeletion(Throwable thrown) {
        return thrown instanceof IdgraphException failure && failure.code().equals(IdgraphException.TENANT_DELETED);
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
