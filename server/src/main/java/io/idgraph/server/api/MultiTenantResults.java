package io.idgraph.server.api;

import io.idgraph.cluster.api.ShardWrite;
import io.idgraph.graph.result.Outcomes;
import io.idgraph.server.intake.MultiTenantSubmission;
import io.idgraph.server.intake.Remark;
import io.idgraph.server.intake.SortedParts;
import io.idgraph.server.intake.Submission;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Brings what has become of a request's parts, so far, back into the order of its events. */
final class MultiTenantResults {
    private static final int USUAL_BYTES_PER_PART = 10;

    private MultiTenantResults() {}

    /** It also counts them, and notes the refusals. */
    static EventResults.Part of(MultiTenantSubmission mixed, EventIntake intake, Call call, String source, long now) {
        SortedParts parts = mixed.parts();
        int[] places = new int[parts.partOfPacked().size()];
        int[] nextPlace = new int[parts.tenants().length];
        var joiner = new Outcomes.Joiner(places.length + USUAL_BYTES_PER_PART * nextPlace.length);
        for (int part = 0; part < nextPlace.length; part++) {
            ShardWrite write = parts.writeOfPart()[part];
            nextPlace[part] = joiner.count();
            if (write != null && !write.addOutcomesTo(joiner, parts.placeInWrite()[part])) {
                nextPlace[part] =
                        Unsaved.after(write.failure(parts.placeInWrite()[part])).place();
            }
        }
        List<Remark> ofNobody = new ArrayList<>();
        for (int event = 0; event < places.length; event++) {
            int part = parts.partOfPacked().getInt(event);
            if (parts.writeOfPart()[part] == null) {
                nextPlace[part] = Unsaved.TOO_LARGE.place();
            }
            places[event] = nextPlace[part];
            if (places[event] >= 0) {
                nextPlace[part]++;
            } else if (Unsaved.at(places[event]).refusal() != null) {
                ofNobody.add(new Remark(event, null, Unsaved.at(places[event]).refusal(), List.of()));
            }
        }
        Outcomes outcomes = joiner.build();
        Submission submission = mixed.parsed().after(outcomes, event -> places[event], !EventIntake.hasWriteKey(call));
        Map<Integer, List<Remark>> byPart = new LinkedHashMap<>();
        for (Remark remark : submission.remarks()) {
            int part = mixed.partOfParsed().getInt(remark.index());
            if (part == MultiTenantSubmission.NO_PART) {
                ofNobody.add(remark);
            } else if (nextPlace[part] >= 0) {
                byPart.computeIfAbsent(part, _ -> new ArrayList<>()).add(remark);
            }
        }
        byPart.forEach((part, remarks) -> intake.remarked(call, parts.tenants()[part], remarks, source, now));
        intake.count(outcomes, ofNobody);
        return new EventResults.Part(submission, outcomes, event -> places[event]);
    }
}
