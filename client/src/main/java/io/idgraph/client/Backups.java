package io.idgraph.client;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The cluster's archive. Every method needs the cluster's admin key, and may throw {@link IdgraphException}. */
public final class Backups {
    private final Caller caller;

    /** Null rather than false, since nodes of 0.5.0 refuse the parameter. */
    private final @Nullable Boolean abandons;

    /**
     * Where the cluster's backups go.
     *
     * @param state {@code on}, {@code off}, or {@code read_only} after a restore
     * @param cluster the folder of the archive to which the cluster writes
     */
    public record Setting(
            String state,
            @Nullable String url,
            @Nullable Long keepSeconds,
            @Nullable String cluster) {}

    /** The setting, and what the archive has of the keys and of each tenant. */
    public record Status(
            String state,
            @Nullable String url,
            @Nullable Long keepSeconds,
            @Nullable String cluster,
            boolean keysArchived,
            List<TenantStatus> tenants) {}

    /**
     * A restore can reach the positions from {@code archivedFrom} to {@code archivedTo}. Both are null until the first
     * snapshot.
     */
    public record TenantStatus(
            String tenant,
            @Nullable Long position,
            @Nullable Long archivedFrom,
            @Nullable Long archivedTo,
            long removalsArchivedTo,
            @Nullable Long snapshotPosition,
            @Nullable Long snapshotAt,
            @Nullable String error) {}

    /** A job has gone well if it is done and has no failures. */
    public record Progress(boolean done, int tenants, int finished, List<Reach> results, List<String> failures) {}

    /** The position to which a tenant can be restored. */
    public record Reach(String tenant, long position) {}

    Backups(Caller caller) {
        this(caller, null);
    }

    private Backups(Caller caller, @Nullable Boolean abandons) {
        this.caller = caller;
        this.abandons = abandons;
    }

    /** Its {@link #set} and {@link #turnOff} also leave an archive that is lost, and so cannot be marked as left. */
    public Backups abandoning() {
        return new Backups(caller, true);
    }

    /**
     * Backs up continuously from now on.
     *
     * @param url a directory that all nodes share, or {@code s3://BUCKET/PREFIX}
     * @param keep how far back a restore must be able to go; if null, as before, or else a week
     */
    public Setting set(String url, @Nullable Duration keep) {
        Map<String, Object> body =
                keep == null ? Map.of("url", url) : Map.of("url", url, "keep_seconds", keep.toSeconds());
        return caller.call(
                Request.of("PUT", "v1", "backup").with("abandon", abandons).withJson(body), Setting.class);
    }

    /** Leaves the archive as it is. */
    public Setting turnOff() {
        return caller.call(Request.of("DELETE", "v1", "backup").with("abandon", abandons), Setting.class);
    }

    public Status status() {
        return caller.call(Request.get("v1", "backup"), Status.class);
    }

    /**
     * Takes snapshots, and returns when all have been tried.
     *
     * @param tenant null for all
     * @param url null for the cluster's archive
     * @param listener is told about once a second
     */
    public Progress now(@Nullable String tenant, @Nullable String url, Consumer<Progress> listener) {
        return follow("now", tenant, url, listener);
    }

    /** Reads every object of the cluster's archive, or of that at the URL. */
    public Progress verify(@Nullable String url, Consumer<Progress> listener) {
        return follow("verify", null, url, listener);
    }

    private Progress follow(String work, @Nullable String tenant, @Nullable String url, Consumer<Progress> listener) {
        Map<String, Object> body = new HashMap<>(Map.of("job", UUID.randomUUID().toString()));
        if (tenant != null) {
            body.put("tenant", tenant);
        }
        if (url != null) {
            body.put("url", url);
        }
        while (true) {
            Progress progress =
                    caller.call(Request.of("POST", "v1", "backup", work).withJson(body), Progress.class);
            if (progress.done()) {
                return progress;
            }
            listener.accept(progress);
        }
    }
}
