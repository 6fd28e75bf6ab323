package io.idgraph.connectors.file;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.idgraph.client.EventFormat;
import io.idgraph.client.Result;
import io.idgraph.graph.identifier.Flaw;
import io.idgraph.graph.identifier.Normaliser;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Judges a file's rows and values as the cluster would, and sends nothing. It cannot know what would be held. */
public final class DryRun {
    private final Normaliser normaliser;
    private final EventFormat format;

    public DryRun(@Nullable String phoneRegion, EventFormat format) {
        this.normaliser = new Normaliser(phoneRegion);
        this.format = format;
    }

    public void run(Rows rows, Importer.Listener listener) throws IOException {
        for (Row row = rows.next(); row != null; row = rows.next()) {
            listener.finished(row.line(), judge(row));
        }
    }

    private Result judge(Row row) {
        return switch (row) {
            case Row.Link link -> judge(link.event().identifiers());
            case Row.Json json -> {
                List<String> identifiers = JsonEvents.identifiers(new String(json.event(), UTF_8), format);
                yield identifiers == null
                        ? Result.refused("malformed_json", "an event is one JSON object")
                        : judge(identifiers);
            }
            case Row.Unusable unusable -> unusable.result();
        };
    }

    private Result judge(List<String> identifiers) {
        List<Result.Ignored> ignored = new ArrayList<>();
        for (String identifier : identifiers) {
            byte[] text = identifier.getBytes(UTF_8);
            Flaw flaw = normaliser.normalise(text, 0, text.length);
            flaw = flaw == null ? normaliser.linkFlaw() : flaw;
            if (flaw != null) {
                ignored.add(new Result.Ignored(identifier, flaw.code()));
            }
        }
        return ignored.size() == identifiers.size()
                ? new Result(Result.Status.REFUSED, 0, "no_identifiers", "no value is valid", List.of(), ignored, false)
                : new Result(Result.Status.SAVED, 0, null, null, List.of(), ignored, false);
    }
}
