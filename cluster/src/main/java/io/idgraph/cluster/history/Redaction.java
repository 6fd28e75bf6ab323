package io.idgraph.cluster.history;

import io.idgraph.graph.event.Event;
import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.event.EventCursor;
import io.idgraph.graph.event.Origin;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.result.Effects;
import io.idgraph.graph.table.Fingerprint;
import io.idgraph.graph.table.Keys;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.ArrayList;
import java.util.List;

/** Events as the log may keep them: each erased identifier that did not count is there only by its keyed hash. */
record Redaction(EventBatch events, byte[] effects) {
    /** Takes so many of the cursor's next events. */
    static Redaction of(Keys keys, EventCursor next, int count, long firstPosition, byte[] effects) {
        List<EventBatch> parts = new ArrayList<>();
        var kept = new Effects.Writer();
        long position = firstPosition;
        for (var rows = new ByteReader(effects); rows.hasMore(); ) {
            long noted = rows.varint();
            List<Effects.Noted> notes = Effects.readNotes(rows);
            if (notes.stream().noneMatch(note -> note.note() == Effects.Note.HIDDEN)) {
                kept.changed(noted);
                notes.forEach(note -> kept.add(noted, note));
            } else {
                parts.add(take(next, (int) (noted - position)));
                next.next();
                parts.add(redact(keys, next, noted, notes, kept));
                position = noted + 1;
            }
        }
        parts.add(take(next, (int) (firstPosition + count - position)));
        return new Redaction(EventBatch.concat(parts), kept.toBytes());
    }

    private static EventBatch take(EventCursor next, int events) {
        var out = new ByteWriter();
        next.copyNext(events, out);
        return EventBatch.of(out.reader());
    }

    /** A stand-in sorts elsewhere, so the other notes get new places. */
    private static EventBatch redact(
            Keys keys, EventCursor cursor, long position, List<Effects.Noted> notes, Effects.Writer kept) {
        Event event = cursor.event();
        List<Identifier> shown = new ArrayList<>(event.identifiers());
        notes.stream()
                .filter(note -> note.note() == Effects.Note.HIDDEN)
                .forEach(note -> shown.set(
                        note.first(),
                        Fingerprint.of(keys, shown.get(note.first())).standIn()));
        EventBatch batch = EventBatch.of(List.of(new Event(event.op(), event.id(), event.ts(), shown, event.flags())));
        List<Identifier> sorted = batch.events().getFirst().identifiers();
        for (Effects.Noted note : notes) {
            if (note.note() == Effects.Note.CHANGED) {
                kept.changed(position);
            } else if (note.note() != Effects.Note.HIDDEN) {
                kept.add(
                        position,
                        new Effects.Noted(
                                note.note(),
                                sorted.indexOf(shown.get(note.first())),
                                sorted.indexOf(shown.get(note.second()))));
            }
        }
        Origin origin = cursor.origin();
        return origin == null ? batch : batch.from(origin);
    }
}
