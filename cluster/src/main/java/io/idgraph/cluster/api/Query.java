package io.idgraph.cluster.api;

import io.idgraph.graph.answer.BlockedPage;
import io.idgraph.graph.answer.Explanation;
import io.idgraph.graph.answer.HeldPage;
import io.idgraph.graph.answer.Hotspots;
import io.idgraph.graph.answer.ProfileAnswer;
import io.idgraph.graph.answer.ProfileLinks;
import io.idgraph.graph.answer.Resolution;
import io.idgraph.graph.answer.RetractionPage;
import io.idgraph.graph.answer.Subject;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.placement.ScatterGather;
import io.idgraph.graph.profile.MemberFilter;
import io.idgraph.graph.query.ReadPlanner;
import io.idgraph.graph.table.Keys;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.ServiceException;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A read of a tenant's graph, in a form that can be answered here or sent to the tenant's home. */
public final class Query<R> {
    private static final Kind[] KINDS = Kind.values();

    private final ByteWriter encoded;
    private final Function<ReadPlanner, ScatterGather<R>> opener;
    private final BiConsumer<R, ByteWriter> resultWriter;
    private final Function<ByteReader, R> resultReader;
    private @Nullable List<Identifier> resolved;
    private MemberFilter members = MemberFilter.NONE;
    private boolean canBeLong = true;

    private Query(
            ByteWriter encoded,
            Function<ReadPlanner, ScatterGather<R>> opener,
            BiConsumer<R, ByteWriter> resultWriter,
            Function<ByteReader, R> resultReader) {
        this.encoded = encoded;
        this.opener = opener;
        this.resultWriter = resultWriter;
        this.resultReader = resultReader;
    }

    public static Query<Resolution> resolve(List<Identifier> identifiers, boolean members) {
        return resolve(identifiers, MemberFilter.of(members));
    }

    public static Query<Resolution> resolve(List<Identifier> identifiers, MemberFilter members) {
        var encoded = members.writeTo(Kind.RESOLVE.start().list(identifiers, Identifier::writeTo));
        var query =
                new Query<>(encoded, ask -> ask.resolve(identifiers, members), Resolution::writeTo, Resolution::read);
        query.resolved = identifiers;
        query.members = members;
        query.canBeLong = members.listsAny();
        return query;
    }

    public static Query<ProfileAnswer> profile(String id, boolean members) {
        return profile(id, MemberFilter.of(members));
    }

    public static Query<ProfileAnswer> profile(String id, MemberFilter members) {
        var encoded = members.writeTo(Kind.PROFILE.start().string(id));
        var query = new Query<>(encoded, ask -> ask.profile(id, members), ProfileAnswer::writeTo, ProfileAnswer::read);
        query.canBeLong = members.listsAny();
        return query;
    }

    public static Query<Explanation> explain(Identifier from, Identifier to) {
        var encoded = Kind.EXPLAIN.start().raw(from.packed()).raw(to.packed());
        return new Query<>(encoded, ask -> ask.explain(from, to), Explanation::writeTo, Explanation::read);
    }

    public static Query<ProfileLinks> links(Identifier member) {
        var encoded = Kind.LINKS.start().raw(member.packed());
        return new Query<>(encoded, ask -> ask.links(member), ProfileLinks::writeTo, ProfileLinks::read);
    }

    public static Query<HeldPage> held(@Nullable Identifier identifier, @Nullable String cursor, int limit) {
        var encoded = Kind.HELD
                .start()
                .optional(identifier, Identifier::writeTo)
                .optionalString(cursor)
                .varint(limit);
        return new Query<>(encoded, ask -> ask.held(identifier, cursor, limit), HeldPage::writeTo, HeldPage::read);
    }

    public static Query<BlockedPage> blocked(@Nullable String cursor, int limit) {
        var encoded = Kind.BLOCKED.start().optionalString(cursor).varint(limit);
        return new Query<>(encoded, ask -> ask.blocked(cursor, limit), BlockedPage::writeTo, BlockedPage::read);
    }

    public static Query<Subject> subject(Identifier identifier) {
        return new Query<>(
                Kind.SUBJECT.start().raw(identifier.packed()),
                ask -> ask.subject(identifier),
                Subject::writeTo,
                Subject::read);
    }

    /** Since level 2. */
    public static Query<RetractionPage> retractions(List<Identifier> ends, long fromKey) {
        var encoded = Kind.RETRACTIONS.start().list(ends, Identifier::writeTo).varint(fromKey);
        return new Query<>(
                encoded, ask -> ask.retractions(ends, fromKey), RetractionPage::writeTo, RetractionPage::read);
    }

    public static Query<Hotspots> hotspots() {
        return new Query<>(Kind.HOTSPOTS.start(), ReadPlanner::hotspots, Hotspots::writeTo, Hotspots::read);
    }

    public static Query<?> read(ByteReader in) {
        return switch (in.constant(KINDS)) {
            case RESOLVE -> resolve(in.list(Identifier::read), MemberFilter.read(in));
            case PROFILE -> profile(in.string(), MemberFilter.read(in));
            case EXPLAIN -> explain(Identifier.read(in), Identifier.read(in));
            case LINKS -> links(Identifier.read(in));
            case HELD -> held(in.optional(Identifier::read), in.optional(ByteReader::string), in.smallVarint());
            case BLOCKED -> blocked(in.optional(ByteReader::string), in.smallVarint());
            case HOTSPOTS -> hotspots();
            case SUBJECT -> subject(Identifier.read(in));
            case RETRACTIONS -> retractions(in.list(Identifier::read), in.varint());
        };
    }

    public void writeTo(ByteWriter out) {
        out.raw(encoded.array(), 0, encoded.size());
    }

    /** The identifiers, if this only asks which profiles they are in. */
    public @Nullable List<Identifier> plainLookups() {
        return members.listsAny() ? null : resolved;
    }

    /** Whether the answer can be far larger, or take far longer, than the question. */
    public boolean canBeLong() {
        return canBeLong;
    }

    /** Whether the answer needs no record at all. */
    public boolean asksNobody() {
        return resolved != null && resolved.isEmpty();
    }

    /** Null unless the result depends only on the members, IDs and versions of these identifiers' profiles. */
    public long @Nullable [] identifierKeys(Keys keys) {
        return resolved == null || members.readsSeenTimes() ? null : keysOf(resolved, keys);
    }

    public static long[] keysOf(List<Identifier> identifiers, Keys keys) {
        long[] found = new long[identifiers.size()];
        Arrays.setAll(found, i -> keys.identifier(identifiers.get(i).packed()));
        return found;
    }

    /** The {@code as_of} of an answer about identifiers, or 0 if it has none or is about none. */
    public static long positionSpeltFor(Object result) {
        return switch (result) {
            case Resolution found -> found.asOf();
            case Explanation found -> found.asOf();
            case ProfileLinks found -> found.asOf();
            case Subject found -> found.asOf();
            default -> 0;
        };
    }

    public ScatterGather<R> open(ReadPlanner inquiries) {
        try {
            return opener.apply(inquiries);
        } catch (IllegalArgumentException badArgument) {
            throw new ServiceException(Failure.INVALID, String.valueOf(badArgument.getMessage()));
        }
    }

    public ByteWriter writeResult(R result, ByteWriter out) {
        resultWriter.accept(result, out);
        return out;
    }

    public R readResult(ByteReader in) {
        return resultReader.apply(in);
    }

    private enum Kind {
        RESOLVE,
        PROFILE,
        EXPLAIN,
        LINKS,
        HELD,
        BLOCKED,
        HOTSPOTS,
        SUBJECT,
        RETRACTIONS;

        ByteWriter start() {
            return new ByteWriter().constant(this);
        }
    }
}
