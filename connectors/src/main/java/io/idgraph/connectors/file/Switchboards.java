package io.idgraph.connectors.file;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.idgraph.graph.identifier.Flaw;
import io.idgraph.graph.identifier.Normaliser;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A phone beside a column of mobiles is often a whole office's. The rules let no phone join two profiles that both have
 * a login, or both an email. So such a number joins no two rows, if all that it is linked in have the same one of those.
 */
final class Switchboards {
    private final Normaliser normaliser = new Normaliser(null);
    private final String needed;

    Switchboards(List<Column> columns) {
        needed = columns.stream().anyMatch(column -> "login".equals(column.type())) ? "login:" : "email:";
    }

    /** Whether such a number may stay among a row's identifiers, which include it. */
    boolean areSafeAmong(List<String> identifiers) {
        return identifiers.stream().anyMatch(identifier -> identifier.startsWith(needed) && mayBeLinked(identifier))
                || identifiers.stream().distinct().filter(this::mayBeLinked).count() < 2;
    }

    /** Only the tenant knows the region that a phone needs. */
    private boolean mayBeLinked(String identifier) {
        Flaw flaw = flawOf(identifier.getBytes(UTF_8));
        return flaw == null || flaw == Flaw.INVALID_PHONE;
    }

    private @Nullable Flaw flawOf(byte[] text) {
        Flaw flaw = normaliser.normalise(text, 0, text.length);
        return flaw == null ? normaliser.linkFlaw() : flaw;
    }
}
