package io.idgraph.graph.query;

import io.idgraph.graph.answer.BlockedPage;
import io.idgraph.graph.answer.Explanation;
import io.idgraph.graph.answer.HeldPage;
import io.idgraph.graph.answer.Hotspots;
import io.idgraph.graph.answer.Link;
import io.idgraph.graph.answer.ProfileAnswer;
import io.idgraph.graph.answer.ProfileLinks;
import io.idgraph.graph.answer.Resolution;
import io.idgraph.graph.answer.RetractionPage;
import io.idgraph.graph.answer.Subject;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.placement.Placement;
import io.idgraph.graph.placement.ScatterGather;
import io.idgraph.graph.profile.MemberFilter;
import io.idgraph.graph.profile.ProfileView;
import io.idgraph.graph.query.ReadOp.Detail;
import io.idgraph.graph.table.Keys;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Makes reads that show a tenant at {@code position} or later. Their questions go to {@link ReadResponder}. A result
 * raises {@link OvertakenException} if the replies prove no one prefix of the log, which cannot happen while nothing
 * is written.
 */
public final class ReadPlanner {
    /** The most entries in a page of held pairs or blocked identifiers. A higher limit counts as this. */
    public static final int PAGE_MAX = 10_000;

    private final Keys keys;
    private final Placement placement;
    private final long position;
    private final boolean hasLookupTable;
    private final boolean mayRemove;

    public ReadPlanner(Keys keys, Placement placement, long position) {
        this(keys, placement, position, false, true);
    }

    /**
     * @param hasLookupTable whether that was complete at the position
     * @param mayRemove see {@code Home.mayRemove}. If not, a missing identifier was missing at every earlier position
     */
    public ReadPlanner(Keys keys, Placement placement, long position, boolean hasLookupTable, boolean mayRemove) {
        this.mayRemove = mayRemove;
        this.hasLookupTable = hasLookupTable;
        this.keys = keys;
        this.placement = placement;
        this.position = position;
    }

    /** The result may also raise {@link AnswerTooLargeException}. */
    public ScatterGather<Resolution> resolve(List<Identifier> identifiers, boolean members) {
        return resolve(identifiers, MemberFilter.of(members));
    }

    public ScatterGather<Resolution> resolve(List<Identifier> identifiers, MemberFilter members) {
        Rounds rounds = rounds();
        List<Finding<Optional<ProfileView>>> findings = new ArrayList<>(identifiers.size());
        CommonPosition asOf = new CommonPosition(rounds, findings, mayRemove);
        if (hasLookupTable && !members.listsAny()) {
            EntryFinder entries = new EntryFinder(rounds, () -> viewFinder(rounds, members));
            identifiers.forEach(identifier -> findings.add(entries.find(identifier)));
        } else {
            Finder<Optional<ProfileView>> finder = viewFinder(rounds, members);
            identifiers.forEach(identifier -> findings.add(finder.find(Target.of(keys, identifier))));
        }
        return rounds.gather(() -> {
            List<@Nullable ProfileView> profiles = new ArrayList<>(findings.size());
            findings.forEach(finding -> profiles.add(viewOf(finding)));
            return new Resolution(asOf.get(), profiles);
        });
    }

    public ScatterGather<ProfileAnswer> profile(String id, boolean members) {
        return profile(id, MemberFilter.of(members));
    }

    public ScatterGather<ProfileAnswer> profile(String id, MemberFilter members) {
        Rounds rounds = rounds();
        return rounds.gather(new IdSearch(rounds, id, () -> viewFinder(rounds, members))::answer);
    }

    public ScatterGather<Explanation> explain(Identifier from, Identifier to) {
        return aboutLinks(
                from,
                Detail.PATH,
                to.packed(),
                in -> {
                    if (!in.bool()) {
                        return Explanation::none;
                    }
                    Identifier start = Identifier.read(in); // As its profile spells it.
                    List<Link> links = in.list(Link::read);
                    return asOf -> Explanation.along(asOf, start, links);
                },
                Explanation::none);
    }

    public ScatterGather<ProfileLinks> links(Identifier identifier) {
        return aboutLinks(
                identifier,
                Detail.LINKS,
                new byte[0],
                in -> {
                    ProfileView profile = ProfileView.read(in);
                    List<Link> links = in.list(Link::read);
                    boolean truncated = in.bool();
                    return asOf -> new ProfileLinks(asOf, profile, links, truncated);
                },
                asOf -> new ProfileLinks(asOf, null, List.of(), false));
    }

    /**
     * The tenant's held pairs, or those of one identifier. A pair that stays held while the pages are read is listed
     * exactly once.
     *
     * @throws IllegalArgumentException if the cursor is not one that a page gave
     */
    public ScatterGather<HeldPage> held(@Nullable Identifier identifier, @Nullable String cursor, int limit) {
        Rounds rounds = rounds();
        return rounds.gather(new HeldListing(rounds, identifier, cursor, pageSize(limit))::page);
    }

    /**
     * The blocked identifiers, oldest entry first.
     *
     * @throws IllegalArgumentException if the cursor is not one that a page gave
     */
    public ScatterGather<BlockedPage> blocked(@Nullable String cursor, int limit) {
        ByteWriter arguments =
                new ByteWriter().varint(BlockedListing.placeOf(cursor)).varint(pageSize(limit));
        return askHome(ReadOp.BLOCKED_PAGE, arguments.toBytes(), BlockedPage::read);
    }

    public ScatterGather<Subject> subject(Identifier identifier) {
        Rounds rounds = rounds();
        return rounds.gather(new SubjectSearch(rounds, identifier)::result);
    }

    public ScatterGather<RetractionPage> retractions(List<Identifier> ends, long fromKey) {
        Rounds rounds = rounds();
        return rounds.gather(new RetractionSearch(rounds, ends, fromKey)::result);
    }

    public ScatterGather<Hotspots> hotspots() {
        return askHome(ReadOp.HOTSPOTS, new byte[0], Hotspots::read);
    }

    /** For a read that is planned elsewhere. */
    public Rounds rounds() {
        return new Rounds(keys, placement, position);
    }

    /** A view is empty if it was left out because the reply had grown too large. */
    private static Finder<Optional<ProfileView>> viewFinder(Rounds rounds, MemberFilter members) {
        boolean isSome = members.listsSome();
        Finder<Optional<ProfileView>> finder = new Finder<>(
                rounds,
                isSome ? Detail.VIEW_WITH_SOME_MEMBERS : members.listsAny() ? Detail.VIEW_WITH_MEMBERS : Detail.VIEW,
                isSome ? members.writeTo(new ByteWriter()).toBytes() : new byte[0],
                in -> in.bool() ? Optional.of(ProfileView.read(in)) : Optional.empty());
        return members.readsSeenTimes() ? finder.exactOnlyWhereRead() : finder;
    }

    static @Nullable ProfileView viewOf(Finding<Optional<ProfileView>> finding) {
        Optional<ProfileView> view = finding.requireProven().detail();
        return view == null ? null : view.orElseThrow(AnswerTooLargeException::new);
    }

    /** Links come and go without a new version, so such an answer is as of the very position of the profile's slice. */
    private <R> ScatterGather<R> aboutLinks(
            Identifier identifier,
            Detail detail,
            byte[] arguments,
            Function<ByteReader, LongFunction<R>> readAnswer,
            LongFunction<R> answerIfUnknown) {
        Rounds rounds = rounds();
        Finding<LongFunction<R>> finding =
                new Finder<>(rounds, detail, arguments, readAnswer).find(Target.of(keys, identifier));
        return rounds.gather(() -> {
            LongFunction<R> answer = finding.requireProven().detail();
            return answer == null
                    ? answerIfUnknown.apply(mayRemove ? finding.to() : position)
                    : answer.apply(finding.to());
        });
    }

    private <R> ScatterGather<R> askHome(ReadOp question, byte[] arguments, Function<ByteReader, R> readReply) {
        Rounds rounds = rounds();
        List<R> reply = new ArrayList<>(1);
        rounds.ask(Placement.HOME, question, (in, _) -> reply.add(readReply.apply(in)))
                .raw(arguments);
        return rounds.gather(reply::getFirst);
    }

    private static int pageSize(int limit) {
        return Math.clamp(limit, 1, PAGE_MAX);
    }
}
