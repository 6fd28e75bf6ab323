package io.idgraph.graph.profile;

import static io.idgraph.graph.profile.ProfileRecord.LONG_FORM;
import static io.idgraph.graph.profile.ProfileRecord.OTHER_FORM;

import io.idgraph.wire.ByteWriter;

/** Writes a {@link ProfileRecord} in the long form, some members or edges at a time. The profile must not change meanwhile. */
public final class LongFormWriter {
    private static final Section[] SECTIONS = Section.values();

    private enum Section {
        NUMBERING,
        EDGES,
        IDENTIFIERS,
        TIMES,
        HOLDS,
        FORMER_HOLDERS,
        FORMER_IDS
    }

    /** Of twins, the first. */
    private final Profile profile;

    private final ByteWriter out;

    /** The members' numbers once the holes are closed. */
    private final int[] numbers;

    private int numbered;
    private int sectionsDone;
    private int next;

    public LongFormWriter(Profile profile, ByteWriter out) {
        Twins twins = profile.twins();
        this.profile = twins == null ? profile : twins.first;
        this.out = out;
        numbers = new int[profile.members().slots()];
    }

    /** Returns whether the record is complete. */
    public boolean advance(int items) {
        for (int left = items; left > 0 && sectionsDone < SECTIONS.length; ) {
            Section section = SECTIONS[sectionsDone];
            int end = section == Section.EDGES ? profile.edges().slots() : numbers.length;
            int count = Math.min(left, end - next);
            if (next == 0) {
                begin(section);
            }
            write(section, next, next + count);
            left -= count;
            next += count;
            if (next == end) {
                sectionsDone++;
                next = 0;
            }
        }
        return sectionsDone == SECTIONS.length;
    }

    private void begin(Section section) {
        switch (section) {
            case EDGES -> writeHead();
            case TIMES -> ProfileRecord.writeNumbers(profile, out);
            case HOLDS -> out.varint(profile.holds().members());
            case NUMBERING, IDENTIFIERS, FORMER_HOLDERS, FORMER_IDS -> {}
        }
    }

    private void write(Section section, int from, int to) {
        switch (section) {
            case NUMBERING -> numbered = profile.members().numberWithoutHoles(from, to, numbered, numbers);
            case EDGES -> profile.edges().writeTo(out, from, to, numbers, profile.hasHistories());
            case IDENTIFIERS -> profile.members().writeTo(out, from, to);
            case TIMES -> ProfileRecord.writeTimes(profile, from, to, profile.hasSeen(), out);
            case HOLDS -> profile.holds().writeTo(out, from, to, member -> numbers[member], profile.hasSeen());
            case FORMER_HOLDERS -> profile.formerHolders().writeTo(out, from, to, member -> numbers[member]);
            case FORMER_IDS -> profile.formerIds().writeTo(out, from, to, member -> numbers[member], profile.id());
        }
    }

    private void writeHead() {
        int edges = profile.edges().size();
        out.reserve(Math.toIntExact(profile.packedBytes()));
        Twins twins = profile.twins();
        if (twins != null) {
            out.u8(LONG_FORM).u8(OTHER_FORM).blob(twins.membersOfSecond(numbers).toByteArray());
            ProfileRecord.writeNumbers(twins.second, out);
        }
        out.u8((profile.hasSeen() ? ProfileRecord.WITH_SEEN : 0) + LONG_FORM);
        if (profile.hasHistories()) {
            out.u8(OTHER_FORM);
        }
        out.varint(numbered).varint(edges);
    }
}
