package io.idgraph.cluster.audit;

import io.idgraph.cluster.api.AuditEntry;
import io.idgraph.cluster.api.AuditEntry.Place;
import io.idgraph.cluster.api.AuditService;
import io.idgraph.cluster.api.AuditService.Page;
import io.idgraph.cluster.api.AuditService.Search;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Gathers the first entries that a search matches, from lines that come in any order and more than once. */
final class AuditSearch {
    private final Search search;
    private final NavigableMap<Place, AuditEntry> first = new TreeMap<>();
    private Place through = Place.END;

    AuditSearch(Search search) {
        this.search = search;
    }

    static ByteWriter request(Search search) {
        return write(search.after(), new ByteWriter().optionalString(search.tenant()))
                .varint(search.to())
                .varint(search.limit());
    }

    static Search read(ByteReader in) {
        return new Search(
                in.optional(ByteReader::string),
                readPlace(in),
                in.varint(),
                Math.clamp(in.varint(), 1, AuditService.PAGE_MAX));
    }

    void offer(AuditEntry entry) {
        Place place = entry.place();
        if (place.compareTo(search.after()) > 0
                && place.compareTo(through) <= 0
                && entry.at() <= search.to()
                && (search.tenant() == null || search.tenant().equals(entry.tenant()))) {
            first.merge(place, entry, AuditEntry::orLater);
            if (first.size() > search.limit()) {
                endAt(first.lowerKey(first.lastKey()));
            }
        }
    }

    /** Says that later entries may have been missed. */
    void endAt(Place last) {
        through = Collections.min(List.of(through, last));
        first.tailMap(through, false).clear();
    }

    /** Whether entries of these times could be on the page. */
    boolean wants(long from, long to) {
        return to >= search.after().at() && from <= Math.min(search.to(), through.at());
    }

    /** Whether a page that ends before this time gets the search anywhere. */
    boolean mayEndBefore(long at) {
        return at - 1 > search.after().at();
    }

    ByteWriter reply() {
        var lines = new ByteWriter();
        first.values().forEach(entry -> entry.writeLine(lines));
        return write(through, new ByteWriter()).blob(lines.toBytes());
    }

    void take(ByteReader reply) {
        endAt(readPlace(reply));
        Lines.parse(reply.blob(), this::offer);
    }

    Page page(List<String> missingNodes) {
        return new Page(new ArrayList<>(first.values()), through, missingNodes);
    }

    private static ByteWriter write(Place place, ByteWriter out) {
        return out.i64(place.at()).i64(place.id());
    }

    private static Place readPlace(ByteReader in) {
        return new Place(in.i64(), in.i64());
    }
}
