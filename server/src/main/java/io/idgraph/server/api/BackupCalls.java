package io.idgraph.server.api;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonNode;
import io.idgraph.backup.archive.ArchivePaths;
import io.idgraph.cluster.api.BackupService;
import io.idgraph.cluster.api.BackupStatus;
import io.idgraph.cluster.api.JobProgress;
import io.idgraph.cluster.api.SavedSnapshot;
import io.idgraph.control.api.BackupSetting;
import io.idgraph.server.http.Response;
import io.netty.handler.codec.http.HttpMethod;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The calls about the cluster's archive. */
record BackupCalls(BackupService backups) {
    private static final String PATH = "/v1/backup";
    private static final int TEXT_CHARACTERS_MAX = 900;
    private static final long KEEP_SECONDS_MAX = Duration.ofDays(36_500).toSeconds();

    List<Route> routes() {
        return List.of(
                Route.get(PATH, Access.CLUSTER_ADMIN, this::status),
                Route.of(HttpMethod.PUT, PATH, Access.CLUSTER_ADMIN, this::set),
                Route.of(HttpMethod.DELETE, PATH, Access.CLUSTER_ADMIN, this::turnOff),
                Route.post(PATH + "/now", Access.CLUSTER_ADMIN, this::snapshot),
                Route.post(PATH + "/verify", Access.CLUSTER_ADMIN, this::verify));
    }

    private CompletableFuture<Response> set(Call call) {
        JsonNode body = JsonBody.read(call, List.of("url", "keep_seconds"));
        String url = Objects.requireNonNullElse(urlIn(body), "");
        JsonBody.require(!url.isEmpty(), "url must name the archive");
        JsonNode keep = body.path("keep_seconds");
        boolean isGiven = body.hasNonNull("keep_seconds");
        JsonBody.require(
                !isGiven || (keep.isIntegralNumber() && keep.asDouble() >= 1 && keep.asDouble() <= KEEP_SECONDS_MAX),
                "keep_seconds must be a whole number from 1 to " + KEEP_SECONDS_MAX);
        OptionalLong keepMillis = isGiven ? OptionalLong.of(keep.asLong() * 1000) : OptionalLong.empty();
        boolean abandons = call.flag("abandon");
        return call.inTime(limit -> backups.set(url, keepMillis, abandons, limit))
                .thenApply(setting -> Response.json(json -> write(json, setting)));
    }

    private CompletableFuture<Response> turnOff(Call call) {
        boolean abandons = call.flag("abandon");
        return call.inTime(limit -> backups.turnOff(abandons, limit))
                .thenApply(_ -> Response.json(json -> write(json, BackupSetting.NONE)));
    }

    private CompletableFuture<Response> status(Call call) {
        return call.inTime(backups::status)
                .thenApply(status -> Response.json(json -> {
                    write(json, status.setting());
                    json.writeBooleanField("keys_archived", status.areKeysArchived());
                    JsonParts.objects(json, "tenants", status.tenants(), tenant -> write(json, tenant));
                }));
    }

    private CompletableFuture<Response> snapshot(Call call) {
        JsonNode body = JsonBody.read(call, List.of("job", "tenant", "url"));
        String job = jobIn(body);
        String tenant = text(body, "tenant");
        String url = urlIn(body);
        return call.inTime(limit -> backups.snapshot(job, tenant, url, limit))
                .thenApply(progress -> responseOf(job, progress));
    }

    private CompletableFuture<Response> verify(Call call) {
        JsonNode body = JsonBody.read(call, List.of("job", "url"));
        String job = jobIn(body);
        String url = urlIn(body);
        return call.inTime(limit -> backups.verify(job, url, limit)).thenApply(progress -> responseOf(job, progress));
    }

    private static String jobIn(JsonNode body) {
        return Objects.requireNonNullElseGet(
                text(body, "job"), () -> UUID.randomUUID().toString());
    }

    /** The usual spellings of one place come out the same. */
    static @Nullable String urlIn(JsonNode body) {
        String url = text(body, "url");
        return url == null ? null : url.replaceFirst("^file://(?=/)", "").replaceFirst("(?<=[^/:])/+$", "");
    }

    private static @Nullable String text(JsonNode body, String field) {
        JsonNode value = body.path(field);
        JsonBody.require(
                !body.hasNonNull(field) || (value.isTextual() && value.asText().length() <= TEXT_CHARACTERS_MAX),
                field + " must be text of at most " + TEXT_CHARACTERS_MAX + " characters");
        return value.textValue();
    }

    private static Response responseOf(String job, JobProgress progress) {
        return Response.json(json -> {
            json.writeStringField("job", job);
            json.writeBooleanField("done", progress.done());
            json.writeNumberField("tenants", progress.tenants());
            json.writeNumberField("finished", progress.finished());
            JsonParts.objects(json, "results", progress.results(), result -> {
                json.writeStringField("tenant", result.tenant());
                json.writeNumberField("position", result.position());
            });
            JsonParts.texts(json, "failures", progress.failures());
        });
    }

    private static void write(JsonGenerator json, BackupSetting setting) throws IOException {
        json.writeStringField("state", setting.writes() ? "on" : setting.hasArchive() ? "read_only" : "off");
        json.writeStringField("url", setting.hasArchive() ? setting.url() : null);
        number(json, "keep_seconds", setting.writes() ? setting.keepMillis() / 1000 : null);
        json.writeStringField("cluster", setting.writes() ? ArchivePaths.number(setting.cluster()) : null);
    }

    private static void write(JsonGenerator json, BackupStatus.Tenant tenant) throws IOException {
        SavedSnapshot newest = tenant.newest();
        json.writeStringField("tenant", tenant.name());
        number(json, "position", tenant.position());
        number(json, "archived_from", tenant.archivedFrom());
        number(json, "archived_to", tenant.archivedTo());
        number(json, "removals_archived_to", tenant.removalsArchivedTo());
        number(json, "snapshot_position", newest == null ? null : newest.position());
        number(json, "snapshot_at", newest == null ? null : newest.id().begunMillis());
        json.writeStringField("error", tenant.error());
    }

    private static void number(JsonGenerator json, String field, @Nullable Long number) throws IOException {
        json.writeObjectField(field, number);
    }
}
