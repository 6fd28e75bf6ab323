package io.idgraph.connectors.file;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.idgraph.graph.identifier.Flaw;
import io.idgraph.graph.identifier.Normaliser;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A phone beside a column of mobiles is often a whole office's. The rules let no phone join two profiles that both have
 * an email, so such a number is linked only beside one. A login would do as well, but not if another file chose emails.
 */
final class Switchboards {
    private final Normaliser normaliser = new Normaliser(null);

    /** Whether a row's identifiers, which include such a number, have nothing to pair it with. */
    boolean areAloneAmong(List<String> identifiers) {
        return identifiers.stream().distinct().filter(this::mayBeLinked).count() < 2;
    }

    Optional<String> emailAmong(List<String> identifiers) {
        return identifiers.stream()
                .filter(identifier -> KnownColumns.isEmail(identifier) && mayBeLinked(identifier))
                .findFirst();
    }

    /** Only the tenant knows the region that a phone needs. */
    boolean mayBeLinked(String identifier) {
        Flaw flaw = flawOf(identifier.getBytes(UTF_8));
        return flaw == null || flaw == Flaw.INVALID_PHONE;
    }

    private @Nullable Flaw flawOf(byte[] text) {
        Flaw flaw = normaliser.normalise(text, 0, text.length);
        return flaw == null ? normaliser.linkFlaw() : flaw;
    }
}
