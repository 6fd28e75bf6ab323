package io.idgraph.control.api;

import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The tenants that are being built out of clients' reach, by a restore or a recovery. Each name has at most one. */
public interface StandIns {
    /** In place of the tenant that is replaced, when the name must be free. */
    int NO_TENANT = 0;

    /**
     * What a stand-in is for.
     *
     * @param bytes what it will hold, for which it may get more shards than {@code shardsMin}. With 0 it gets no more
     */
    record Wish(String name, long seed, TenantLineage lineage, int replaces, int shardsMin, long bytes, Quota quota) {
        public static Wish read(ByteReader in) {
            return new Wish(
                    in.string(),
                    in.i64(),
                    TenantLineage.read(in),
                    in.smallVarint(),
                    in.smallVarint(),
                    in.varint(),
                    Quota.read(in));
        }

        public void writeTo(ByteWriter out) {
            out.string(name).i64(seed).add(lineage::writeTo);
            out.varint(replaces).varint(shardsMin).varint(bytes).add(quota::writeTo);
        }
    }

    /** Makes a new one, which ends any earlier one for the name. The directory's wish may change later, so keep the entry. */
    CompletableFuture<TenantEntry> make(Wish wish, long deadline);

    /** The same, on the very shards that the tenant is meant to have, and with this home. */
    CompletableFuture<TenantEntry> makeBeside(TenantEntry tenant, int home, long deadline);

    /** One entry gives it a name that is free, and these keys. Every reachable node then knows. */
    CompletableFuture<Void> open(TenantEntry standIn, int partitions, List<KeyEntry> keys, long deadline);

    /** The same with a tenant's name, and so its keys. That tenant is freed, or else kept under the name {@code lost-ID}. */
    CompletableFuture<Void> replace(TenantEntry standIn, int tenant, int partitions, boolean keepsOld, long deadline);

    /** Ends it, unless it has been opened. Its shards then free its records. */
    CompletableFuture<Void> giveUp(TenantEntry standIn, long deadline);

    /** Those that are to take a name which no tenant has. */
    List<TenantEntry> ofRestores();
}
