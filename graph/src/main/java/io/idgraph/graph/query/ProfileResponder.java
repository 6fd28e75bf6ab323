package io.idgraph.graph.query;

import io.idgraph.graph.answer.Link;
import io.idgraph.graph.answer.ProfileLinks;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.profile.IdentifierList;
import io.idgraph.graph.profile.MemberFilter;
import io.idgraph.graph.profile.Profile;
import io.idgraph.graph.profile.ProfileIds;
import io.idgraph.graph.profile.ProfileView;
import io.idgraph.graph.query.ReadOp.Detail;
import io.idgraph.graph.slice.ProfileReader;
import io.idgraph.graph.slice.Slice;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Answers the {@link ReadOp#PROFILE} questions of one message. */
final class ProfileResponder {
    /** Above the largest size a profile may have, so one profile can always be listed. */
    static final int MEMBERS_LISTED_MAX = 300_000;

    /** Every node that a reply passes holds it whole, and copies it in one step. */
    static final int BYTES_LISTED_MAX = 16 << 20;

    private static final int PATH_LINKS_MAX = 10_000;
    private static final Detail[] DETAILS = Detail.values();

    private final Slice slice;
    private @Nullable Unpacker unpacker;
    private int membersListed;
    private long bytesListed;

    /** Not made until a profile is asked for. */
    private record Unpacker(ProfileReader reader, Profile spare) {}

    ProfileResponder(Slice slice) {
        this.slice = slice;
    }

    /** Replies for the profile with the handle, and if that is a giant's, for its twin as well. */
    void answer(ByteReader in, ByteWriter out) {
        long handle = in.varint();
        Profile profile = fetch(handle);
        byte[] targets = in.blob();
        Detail detail = in.constant(DETAILS);
        byte[] arguments = in.blob();
        answerFor(profile, new ByteReader(targets), detail, new ByteReader(arguments), out);
        if (Slice.isGiant(handle)) {
            answerFor(
                    profile == null ? null : profile.twin(),
                    new ByteReader(targets),
                    detail,
                    new ByteReader(arguments),
                    out);
        }
    }

    /** Replies whether any target is in the profile; if so, which are, then its version and the detail. */
    private void answerFor(
            @Nullable Profile profile, ByteReader targets, Detail detail, ByteReader arguments, ByteWriter out) {
        ByteWriter isMember = new ByteWriter(16);
        IntArrayList allFound = new IntArrayList();
        int found = IdentifierList.ABSENT;
        while (profile != null && targets.hasMore()) {
            int member = ownOnly(profile, Target.findIn(profile, targets));
            isMember.bool(member != IdentifierList.ABSENT);
            found = Math.max(found, member);
            if (member != IdentifierList.ABSENT) {
                allFound.add(member);
            }
        }
        out.bool(found != IdentifierList.ABSENT);
        if (profile != null && found != IdentifierList.ABSENT) {
            out.blob(isMember.toBytes()).varint(profile.version());
            writeDetail(detail, profile, found, allFound, arguments, out);
        }
    }

    private static int ownOnly(Profile profile, int member) {
        return member != IdentifierList.ABSENT && profile.has(member) ? member : IdentifierList.ABSENT;
    }

    private @Nullable Profile fetch(long handle) {
        if (unpacker == null) {
            unpacker = new Unpacker(new ProfileReader(), new Profile(slice.keys()));
        }
        return unpacker.reader.look(slice, handle) ? unpacker.reader.unpack(unpacker.spare) : null;
    }

    private void writeDetail(
            Detail detail, Profile profile, int member, IntList allFound, ByteReader arguments, ByteWriter out) {
        switch (detail) {
            case VIEW -> writeView(profile, false, out.bool(true));
            case VIEW_WITH_MEMBERS -> {
                IdentifierList members = profile.members();
                boolean fits = mayList(profile.size(), (long) members.byteSize() * profile.size() / members.slots());
                out.bool(fits);
                if (fits) {
                    writeView(profile, true, out);
                }
            }
            case VIEW_WITH_SOME_MEMBERS -> {
                // Each member is read, but only those that are listed take room.
                var view = new ByteWriter();
                if (mayList(profile.size(), 0)) {
                    ProfileView.write(new ProfileIds(slice.keys()), profile, MemberFilter.read(arguments), view);
                }
                boolean fits = mayList(0, view.size());
                out.bool(fits);
                if (fits) {
                    out.raw(view.toBytes());
                }
            }
            case PATH -> {
                int goal = ownOnly(profile, profile.members().indexOf(Identifier.read(arguments)));
                out.bool(goal != IdentifierList.ABSENT);
                if (goal != IdentifierList.ABSENT) {
                    profile.members().get(member).writeTo(out);
                    out.list(Links.shortestPath(profile, member, goal, PATH_LINKS_MAX), Link::writeTo);
                }
            }
            case LINKS -> {
                writeView(profile, false, out);
                List<Link> links = Links.nearest(profile, member, ProfileLinks.LINKS_MAX);
                out.list(links, Link::writeTo).bool(links.size() < profile.linkedPairs());
            }
            case HELD_PARTNERS -> out.list(allFound, (each, to) -> HeldPartners.write(profile, each, to));
            case HELD_PARTNERS_OF_ALL -> HeldPartners.OfProfile.answer(profile, arguments, out);
            case PROVISIONAL ->
                out.list(
                        allFound.intStream()
                                .filter(each -> !profile.edges()
                                        .provisionalNeighbours(each)
                                        .isEmpty())
                                .mapToObj(profile.members()::get)
                                .toList(),
                        Identifier::writeTo);
            case SPELLINGS ->
                out.list(allFound.intStream().mapToObj(profile.members()::get).toList(), Identifier::writeTo);
            case SUBJECT -> SubjectSearch.answer(new ProfileIds(slice.keys()), profile, member, out);
            case TALLY -> ProfileTally.write(profile, allFound, arguments, out);
        }
    }

    private boolean mayList(int members, long bytes) {
        membersListed += members;
        bytesListed += bytes;
        return membersListed <= MEMBERS_LISTED_MAX && bytesListed <= BYTES_LISTED_MAX;
    }

    private void writeView(Profile profile, boolean withMembers, ByteWriter out) {
        ProfileView.write(new ProfileIds(slice.keys()), profile, withMembers, out);
    }
}
