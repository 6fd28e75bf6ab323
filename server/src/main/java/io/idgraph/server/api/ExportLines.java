package io.idgraph.server.api;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.fasterxml.jackson.core.JsonGenerator;
import io.idgraph.cluster.api.IdentityService;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.profile.ProfileView;
import io.idgraph.rpc.Futures;
import io.idgraph.server.http.BodySink;
import io.idgraph.server.http.BodyStream;
import io.idgraph.server.http.JsonFields;
import io.idgraph.server.http.LongBody;
import io.idgraph.wire.ByteWriter;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** An export's profiles, a line each. The next page is fetched once the client has read the last. */
final class ExportLines implements BodyStream {
    private final Call call;
    private final Authenticator authenticator;
    private final IdentityService.Export export;
    private final boolean withEndLine;
    private @Nullable LongBody page;

    /** Used by one page's writer after another. */
    private int membersToCome;

    /** Those of the members so far, as JSON. They follow the last. */
    private StringBuilder formerIds = new StringBuilder();

    private long profileCount;
    private boolean hasEnded;

    /** @param withEndLine whether a last line says that the export is whole, for proxies that hide a broken connection */
    ExportLines(Call call, Authenticator authenticator, IdentityService.Export export, boolean withEndLine) {
        this.withEndLine = withEndLine;
        this.call = call;
        this.authenticator = authenticator;
        this.export = export;
    }

    @Override
    public long heldBytes() {
        return page == null ? 0 : page.heldBytes();
    }

    @Override
    public CompletableFuture<Optional<ByteWriter>> next() {
        if (page == null) {
            return hasEnded ? completedFuture(Optional.empty()) : nextPage();
        }
        return call.request()
                .onOwnThread(page.next())
                .thenCompose(part -> part.isPresent() ? completedFuture(part) : nextPage());
    }

    @Override
    public void close() {
        if (page != null) {
            page.close();
        }
        Futures.detach(call.tellLoop(export::close));
    }

    private CompletableFuture<Optional<ByteWriter>> nextPage() {
        page = null;
        return authenticator
                .ifKeyStandsForPage(call, () -> call.onLoop(export::next))
                .thenCompose(profiles -> {
                    if (profiles == null) {
                        return completedFuture(endLine());
                    }
                    page = new LongBody(JsonParts.heldBytes(profiles), sink -> write(profiles, sink));
                    return next();
                });
    }

    private Optional<ByteWriter> endLine() {
        hasEnded = true;
        if (!withEndLine) {
            return Optional.empty();
        }
        var line = new ByteWriter();
        JsonFields end = json -> {
            json.writeBooleanField("end", true);
            json.writeNumberField("profiles", profileCount);
        };
        end.appendTo(line);
        return Optional.of(line.u8('\n'));
    }

    /** A line may be begun by one page and ended by a later one, so its brackets are written by hand. */
    private void write(List<ProfileView> profiles, BodySink sink) throws IOException {
        try (JsonGenerator json = JsonFields.FACTORY.createGenerator(sink).setRootValueSeparator(null)) {
            for (ProfileView profile : profiles) {
                if (membersToCome == 0) {
                    json.writeRaw("{\"profile_id\":\"" + profile.id() + "\",\"version\":" + profile.version()
                            + ",\"size\":" + profile.size() + ",\"identifiers\":[");
                    membersToCome = profile.size();
                    profileCount++;
                }
                for (Identifier member : Objects.requireNonNull(profile.members())) {
                    json.writeString(member.toString());
                    json.writeRaw(--membersToCome > 0 ? "," : "]");
                }
                for (String id : profile.formerIds()) {
                    formerIds
                            .append(formerIds.isEmpty() ? "\"" : ",\"")
                            .append(id)
                            .append("\"");
                }
                if (membersToCome == 0) {
                    json.writeRaw(",\"former_ids\":[" + formerIds + "]}\n");
                    formerIds = new StringBuilder();
                }
            }
        }
    }
}
