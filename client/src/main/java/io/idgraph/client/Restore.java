package io.idgraph.client;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.DoubleConsumer;
import org.jspecify.annotations.Nullable;

/** A restore from an archive or a lone snapshot. Choose what it takes, and then {@link #run} it. It needs the cluster's admin key. */
public final class Restore {
    private final Caller caller;
    private final Map<String, Object> fields = new LinkedHashMap<>();
    private DoubleConsumer onProgress = share -> {};

    /**
     * What became of one tenant.
     *
     * @param status {@code restored}, {@code failed}, or {@code restored_before} if an earlier run of all had got that far
     * @param position the last of its source's log that it has
     * @param keys how many came with it
     * @param loneSnapshot if so, erasures made since that must be sent again
     * @param acceptedLoss what would have stopped it without {@link #acceptLoss}
     * @param resendErasuresFrom in epoch milliseconds. It may lack the erasures that were sent from then on. Null if it lacks none
     */
    public record Result(
            String tenant,
            String status,
            long position,
            int keys,
            boolean loneSnapshot,
            @Nullable String failure,
            @Nullable String acceptedLoss,
            @Nullable Long resendErasuresFrom) {}

    record Progress(boolean done, double progress, @Nullable String failure, List<Result> tenants) {}

    Restore(Caller caller, String url) {
        this.caller = caller;
        fields.put("url", url);
    }

    /** Every tenant, with the keys that are for all of them. */
    public Restore all() {
        return with("all", true);
    }

    public Restore tenant(String name) {
        return with("tenant", name);
    }

    /** Leaves out what follows this position of the tenant's log. */
    public Restore to(long position) {
        return with("to", position);
    }

    /** Starts from a snapshot at or before this position, as when a later one is damaged. */
    public Restore from(long position) {
        return with("from", position);
    }

    /** Takes a tenant whose log has a gap or damage as far as that, where it would otherwise fail. */
    public Restore acceptLoss() {
        return with("accept_loss", true);
    }

    /** Also takes one whose erasures the archive has lost in part. Those people come back, and must be erased again. */
    public Restore acceptLostErasures() {
        return with("accept_lost_erasures", true);
    }

    /** Gives the tenant another name, and none of its keys. */
    public Restore as(String name) {
        return with("as", name);
    }

    public Restore partitions(int shards) {
        return with("partitions", shards);
    }

    /** Chooses among clusters that wrote to the archive side by side. */
    public Restore cluster(String id) {
        return with("cluster", id);
    }

    /** Takes the keys even from an archive that its cluster has left. Those revoked since then work again. */
    public Restore keepKeys() {
        return with("keep_keys", true);
    }

    /** Is told about once a second what share of the work is done. */
    public Restore onProgress(DoubleConsumer listener) {
        onProgress = listener;
        return this;
    }

    /** Waits for the end. A tenant that fails stops no other, so look at each result. It is safe to run again. */
    public List<Result> run() {
        String id = caller.call(Request.of("POST", "v1", "restores").withJson(fields), JsonNode.class)
                .path("id")
                .asText();
        List<Result> results = new ArrayList<>();
        Progress progress;
        do {
            progress = caller.call(Request.get("v1", "restores", id).with("after", results.size()), Progress.class);
            results.addAll(progress.tenants());
            onProgress.accept(progress.progress());
        } while (!progress.done());
        if (progress.failure() != null) {
            throw new IdgraphException(409, "restore_failed", progress.failure(), null);
        }
        return results;
    }

    private Restore with(String field, Object value) {
        fields.put(field, value);
        return this;
    }
}
