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
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** An export's profiles, a line each. The next page is fetched once the client has read the last. */
final class ExportLines implements BodyStream {
    private final Call call;
    private final IdentityService.Export export;
    private @Nullable LongBody page;

    /** Used by one page's writer after another. */
    private int membersToCome;

    /** Each part of a giant brings its own. */
    private final List<String> formerIds = new ArrayList<>();

    ExportLines(Call call, IdentityService.Export export) {
        this.call = call;
        this.export = export;
    }

    @Override
    public long heldBytes() {
        return page == null ? 0 : page.heldBytes();
    }

    @Override
    public CompletableFuture<Optional<ByteWriter>> next() {
        if (page == null) {
            return nextPage();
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
        return call.onLoop(export::next).thenCompose(profiles -> {
            if (profiles == null) {
                return completedFuture(Optional.empty());
            }
            page = new LongBody(JsonParts.heldBytes(profiles), sink -> write(profiles, sink));
            return next();
        });
    }

    /** A line may be begun by one page and ended by a later one, so its brackets are written by hand. */
    private void write(List<ProfileView> profiles, BodySink sink) throws IOException {
        try (JsonGenerator json = JsonFields.FACTORY.createGenerator(sink).setRootValueSeparator(null)) {
            for (ProfileView profile : profiles) {
                if (membersToCome == 0) {
                    json.writeRaw("{\"profile_id\":\"" + profile.id() + "\",\"version\":" + profile.version()
                            + ",\"size\":" + profile.size() + ",\"identifiers\":[");
                    membersToCome = profile.size();
                }
                for (Identifier member : Objects.requireNonNull(profile.members())) {
                    json.writeString(member.toString());
                    json.writeRaw(--membersToCome > 0 ? "," : "],\"former_ids\":[");
                }
                formerIds.addAll(profile.formerIds());
                if (membersToCome == 0) {
                    for (int i = 0; i < formerIds.size(); i++) {
                        json.writeRaw((i == 0 ? "\"" : ",\"") + formerIds.get(i) + '"');
                    }
                    json.writeRaw("]}\n");
                    formerIds.clear();
                }
            }
        }
    }
}
