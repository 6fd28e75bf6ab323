package io.idgraph.client;

import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The entry with which a finished revert says so. It is a hold of a pair that nobody links, since that is always in the
 * effective log, creates no identifier and names no person.
 *
 * @param first with {@code last}, the positions that the revert's range had
 */
record RevertEnd(
        long position, long first, long last, @Nullable String keyId) {
    private static final List<String> PAIR = List.of("idgraph:revert", "idgraph:finished");
    private static final Pattern ID = Pattern.compile("reverted-([0-9]{1,18})-to-([0-9]{1,18})(?:-by-(.+))?-at-[0-9]+");

    /** The tenant's position keeps it from being a duplicate of an earlier run's. */
    static Event of(long first, long last, @Nullable String keyId, long tenantsPosition) {
        String id = "reverted-" + first + "-to-" + last + (keyId == null ? "" : "-by-" + keyId);
        return new Event("hold", id + "-at-" + tenantsPosition, null, PAIR);
    }

    static Optional<RevertEnd> in(LogEntry entry) {
        if (!entry.op().equals("hold") || entry.id() == null) {
            return Optional.empty();
        }
        Matcher id = ID.matcher(entry.id());
        return id.matches()
                ? Optional.of(new RevertEnd(
                        entry.position(), Long.parseLong(id.group(1)), Long.parseLong(id.group(2)), id.group(3)))
                : Optional.empty();
    }

    boolean covers(long from, long to, @Nullable String ofKey) {
        return first <= from && to <= last && (keyId == null || keyId.equals(ofKey));
    }
}
