package io.idgraph.graph.answer;

import io.idgraph.graph.identifier.Identifier;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A shortest chain of linked pairs between two identifiers.
 *
 * @param path both ends included; null if they are not in one profile, or one is unknown
 * @param links one for each step of the path, in its direction
 */
public record Explanation(long asOf, @Nullable List<Identifier> path, List<Link> links) {
    public static Explanation none(long asOf) {
        return new Explanation(asOf, null, List.of());
    }

    public static Explanation along(long asOf, Identifier start, List<Link> links) {
        return new Explanation(
                asOf,
                Stream.concat(Stream.of(start), links.stream().map(Link::b)).toList(),
                links);
    }

    public static Explanation read(ByteReader in) {
        return new Explanation(in.varint(), in.bool() ? in.list(Identifier::read) : null, in.list(Link::read));
    }

    public void writeTo(ByteWriter out) {
        out.varint(asOf)
                .optional(path, (members, to) -> to.list(members, Identifier::writeTo))
                .list(links, Link::writeTo);
    }
}
