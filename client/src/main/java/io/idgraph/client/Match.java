package io.idgraph.client;

import org.jspecify.annotations.Nullable;

/**
 * The one profile that stands for several identifiers.
 *
 * @param profile null if none of them is known, or an unknown one is stronger than all that are
 * @param matched the identifier whose profile that is, as it was given
 * @param conflict whether the known ones have more than one profile
 */
public record Match(
        long asOf, @Nullable Profile profile, @Nullable String matched, boolean conflict) {}
