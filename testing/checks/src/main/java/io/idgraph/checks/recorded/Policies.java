package io.idgraph.checks.recorded;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.idgraph.testkit.history.Promise;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Holds the policies in the log against the changes that were sent, and against what reads showed. */
record Policies(Recording recording) {
    /** A type that no identifier has. Its limit numbers some clients' changes, so that each can be found in the log. */
    private static final String SERIAL = "serial";

    void judge() {
        List<Exchange> puts = recording.exchanges.stream()
                .filter(call -> call.is("policy") && call.status() != 429)
                .toList();
        recording.policies.forEach((position, entry) -> {
            Map.Entry<Long, JsonNode> before = recording.policies.lowerEntry(position);
            recording.require(
                    Promise.EXPLICIT,
                    before == null
                            || puts.stream()
                                    .anyMatch(put ->
                                            changed(before.getValue(), put).equals(fields(entry))),
                    () -> "nobody asked for the policy at " + position);
        });
        puts.stream().filter(put -> put.status() == 200).forEach(put -> judgeSaved(put, puts));
        recording.exchanges.stream()
                .filter(call -> call.status() == 200 && (call.is("policy") || call.is("tenant")))
                .forEach(this::judgeShown);
        judgeOrder(puts);
    }

    /** The answer's position may be past the changes that ran beside it. */
    private void judgeSaved(Exchange put, List<Exchange> puts) {
        long beside = puts.stream()
                .filter(other -> other.began() < put.ended() && other.ended() > put.began())
                .count();
        boolean isSaved = recording.policies.headMap(put.position().orElse(0), true).reversed().values().stream()
                .limit(2 * beside)
                .anyMatch(entry -> changed(entry, put).equals(fields(entry)));
        recording.require(Promise.SAVED, isSaved, () -> put + " is not in the log");
    }

    private void judgeShown(Exchange call) {
        Map.Entry<Long, JsonNode> entry =
                recording.policies.floorEntry(call.position().orElse(0));
        recording.require(
                Promise.PREFIX,
                entry != null
                        && fields(call.answer())
                                .entrySet()
                                .containsAll(fields(entry.getValue()).entrySet()),
                () -> call + " should have the policy " + entry);
    }

    /** A numbered change takes effect once at most, and never after one that began when it had had its answer. */
    private void judgeOrder(List<Exchange> puts) {
        Map<Integer, Exchange> bySerial = new HashMap<>();
        puts.forEach(put ->
                bySerial.put(put.question().at("/change/limits/" + SERIAL).asInt(), put));
        Set<Integer> applied = new HashSet<>();
        int last = 0;
        double latestStart = 0;
        for (JsonNode entry : recording.policies.values()) {
            int serial = entry.path("limits").path(SERIAL).asInt();
            if (serial != last) {
                Exchange put = bySerial.get(serial);
                recording.count("numbered changes of policy");
                recording.require(
                        Promise.ONCE,
                        applied.add(serial) && put != null && put.ended() > latestStart,
                        () -> "change " + serial + " of the policy undid a later one");
                latestStart = Math.max(latestStart, put == null ? 0 : put.began());
                last = serial;
            }
        }
    }

    private static Map<String, Object> changed(JsonNode entry, Exchange put) {
        JsonNode change = put.question().required("change");
        ObjectNode limits = entry.required("limits").deepCopy();
        change.path("limits").forEachEntry(limits::set);
        Map<String, Object> fields = fields(entry);
        fields.putAll(fields(change));
        fields.put("limits", limits.removeNulls());
        return fields;
    }

    /** In a form that can be compared. */
    private static Map<String, Object> fields(JsonNode policy) {
        Map<String, Object> fields = new HashMap<>();
        policy.forEachEntry((name, value) -> fields.put(
                name, value.isArray() ? Set.copyOf(value.valueStream().toList()) : value));
        fields.keySet().removeAll(Set.of("position", "op", "ts", "received_at", "key_id"));
        return fields;
    }
}
