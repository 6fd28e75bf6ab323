package io.idgraph.graph.query;

import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.profile.Partners;
import io.idgraph.graph.profile.Profile;
import io.idgraph.graph.slice.PartnerPage;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Where one member's held partners are to be found.
 *
 * @param pages the others are filed in the {@link PartnerPage}s from 1 up to this
 * @param hasUnlisted whether an earlier edition dropped some, which only a walk of the pair table finds
 */
public record HeldPartners(Identifier member, long age, List<Identifier> listed, long pages, boolean hasUnlisted) {
    /**
     * Those of a profile's members that have any, oldest first.
     *
     * @param nextAge where the next part starts, or {@link #END}
     */
    public record OfProfile(long id, long version, List<HeldPartners> members, long nextAge) {
        public static final long END = -1;

        public static byte[] question(long fromAge, int bytesMax) {
            return new ByteWriter().varint(fromAge).varint(bytesMax).toBytes();
        }

        public static OfProfile read(ByteReader in) {
            long id = in.varint();
            long version = in.varint();
            List<HeldPartners> members = new ArrayList<>();
            while (in.bool()) {
                members.add(HeldPartners.read(in));
            }
            return new OfProfile(id, version, members, in.zigzag());
        }

        static void answer(Profile profile, ByteReader question, ByteWriter out) {
            long fromAge = question.varint();
            int end = out.size() + Math.min(question.smallVarint(), ProfileResponder.BYTES_LISTED_MAX);
            int[] members = IntStream.range(
                            0, profile.heldEnds() == 0 ? 0 : profile.members().slots())
                    .filter(member -> profile.age(member) >= fromAge
                            && profile.has(member)
                            && profile.holds().of(member).held() > 0)
                    .toArray();
            // Ages, unlike numbers, outlast the profile's changes between two parts.
            IntArrays.unstableSort(members, (a, b) -> Long.compare(profile.age(a), profile.age(b)));
            out.varint(profile.id()).varint(profile.version());
            int taken = 0;
            for (; taken < members.length && (taken == 0 || out.size() < end); taken++) {
                write(profile, members[taken], out.bool(true));
            }
            out.bool(false).zigzag(taken < members.length ? profile.age(members[taken]) : END);
        }
    }

    public static HeldPartners read(ByteReader in) {
        return new HeldPartners(Identifier.read(in), in.varint(), in.list(Identifier::read), in.varint(), in.bool());
    }

    public static HeldPartners of(Profile profile, int member) {
        Partners partners = profile.holds().of(member);
        return new HeldPartners(
                profile.members().get(member),
                profile.age(member),
                partners.listed(),
                partners.pages(),
                partners.get(Partners.Count.UNLISTED) > 0);
    }

    static void write(Profile profile, int number, ByteWriter out) {
        HeldPartners of = of(profile, number);
        out.raw(of.member.packed()).varint(of.age).list(of.listed, Identifier::writeTo);
        out.varint(of.pages).bool(of.hasUnlisted);
    }

    /** Hands over the partners in one page, once its slice has answered. Page 0 is the list. */
    public void ask(Rounds rounds, long page, Consumer<List<Identifier>> taker) {
        if (page == 0) {
            taker.accept(listed);
            return;
        }
        var name = new PartnerPage(rounds.keys.identifier(member.packed()), age, page);
        name.writeTo(rounds.askOwnerOf(
                name.key(rounds.keys), ReadOp.PARTNER_PAGE, (in, _) -> taker.accept(in.list(Identifier::read))));
    }
}
