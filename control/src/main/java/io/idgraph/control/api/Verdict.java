package io.idgraph.control.api;

import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * What a census found of one tenant.
 *
 * @param census the {@linkplain OpenCensus#number number} that it ended with
 * @param position the last that its home has, or 0 if that is lost
 * @param furthest the highest that any shard or the archive had
 * @param cause null if the tenant is sound. Otherwise it ends the sentence "it is set aside, since"
 */
public record Verdict(
        int census, long position, long furthest, @Nullable String cause) {
    /** For a tenant that no census has concerned. */
    public static final Verdict NONE = new Verdict(0, 0, 0, null);

    /** Shards keep only the cause, so a doubt is part of that text. It is stored, and must not be reworded. */
    private static final String DOUBT = "more of it may have been archived: ";

    /** Likewise. */
    private static final String FORK = "it went on without what the archive has from position ";

    public static Verdict read(ByteReader in) {
        return new Verdict(in.smallVarint(), in.varint(), in.varint(), in.optional(ByteReader::string));
    }

    public void writeTo(ByteWriter out) {
        out.varint(census).varint(position).varint(furthest).optional(cause, (text, to) -> to.string(text));
    }

    /** A later census may read less of the archive, and a recovery must still know all that the tenant has lost. */
    public Verdict followedBy(Verdict later) {
        return isSound()
                ? later
                : new Verdict(
                        later.census,
                        later.position,
                        Math.max(furthest, later.furthest),
                        later.isSound() ? null : causeOf(later.cause, doubt()));
    }

    /** The cause for a flaw in a tenant's shards, a doubt about its archive, or both. */
    public static @Nullable String causeOf(@Nullable String flaw, @Nullable String doubt) {
        if (doubt == null || (flaw != null && flaw.contains(DOUBT))) {
            return flaw;
        }
        return (flaw == null ? "" : flaw + ", and ") + DOUBT + doubt;
    }

    /** Why the tenant may have got past {@link #furthest}, or null. */
    public @Nullable String doubt() {
        return cause == null || !cause.contains(DOUBT) ? null : cause.substring(cause.indexOf(DOUBT) + DOUBT.length());
    }

    /** The same before a restored cluster has met its archive, which must be compared with where it first went back to. */
    public Verdict followedUnarchivedBy(Verdict later) {
        return isSound() && later.isSound()
                ? new Verdict(later.census, later.position, Math.min(furthest, later.furthest), null)
                : followedBy(later);
    }

    /** The cause for a tenant that has served since this verdict, if an archive then turns out to have more from before. */
    public @Nullable String forkFrom(long archived) {
        return isSound() && archived > furthest && archived != position ? causeOfFork(furthest, archived) : null;
    }

    private static String causeOfFork(long parted, long archived) {
        return FORK + (parted + 1) + " to " + archived;
    }

    /** For a tenant whose shard went back unnoticed, and so had no census. */
    public static Verdict ofFork(long position, long parted, long archived) {
        return new Verdict(0, position, archived, causeOfFork(parted, archived));
    }

    /** The last position that both histories have, if it {@link #isForked}. */
    public OptionalLong partedAt() {
        return cause != null && isForked()
                ? OptionalLong.of(Long.parseLong(cause, FORK.length(), cause.indexOf(' ', FORK.length()), 10) - 1)
                : OptionalLong.empty();
    }

    /** Whether its home and the archive have two histories, so that the home's higher position says nothing. */
    public boolean isForked() {
        return isFork(cause);
    }

    public static boolean isFork(@Nullable String cause) {
        return cause != null && cause.startsWith(FORK);
    }

    public boolean isSound() {
        return cause == null;
    }
}
