package io.idgraph.graph.epoch;

import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.event.EventCursor;
import io.idgraph.graph.rules.Repeats;
import io.idgraph.graph.slice.Slice;
import io.idgraph.graph.slice.Table;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;

/**
 * A slice's answer to a {@link ProfileRequest}. Every question about a profile comes to the one slice that holds it, so the
 * slice alone can tell which profiles the rules will need, and which links may therefore be settled.
 */
final class ProfileReply {
    private final Slice slice;
    private final EventBatch links;
    /** For each link, the key of the profile that its identifiers lead to. */
    private final long[] profileKeys;
    /** For each link, where its members start in {@link #marks}; then the end of the last. */
    private final int[] marksStarts;

    private final ByteWriter marks;
    private final LongLinkedOpenHashSet keysToSend;

    private ProfileReply(Slice slice, EventBatch links) {
        this.slice = slice;
        this.links = links;
        profileKeys = new long[links.count()];
        marksStarts = new int[links.count() + 1];
        marks = new ByteWriter(16 + 4 * links.count());
        keysToSend = new LongLinkedOpenHashSet(links.count() / 4);
    }

    static byte[] to(ByteReader question, Slice slice) {
        int profileBytesMax = question.smallVarint();
        ByteReader linkHandles = question.nested();
        ByteReader wanted = question.nested();
        ProfileReply answer = new ProfileReply(slice, EventBatch.of(question));
        answer.checkLinks(linkHandles);
        while (wanted.hasMore()) {
            answer.keysToSend.add(slice.keys().profile(wanted.varint()));
        }
        return answer.reply(profileBytesMax);
    }

    private void checkLinks(ByteReader linkHandles) {
        long[] handles = new long[profileKeys.length];
        for (int i = 0; i < handles.length; i++) {
            handles[i] = linkHandles.varint();
            profileKeys[i] = slice.keys().profile(handles[i]);
        }
        Repeats repeats = new Repeats();
        for (EventCursor link = links.cursor(); link.next(); ) {
            int i = link.index();
            slice.comeToProfile(profileKeys, i);
            if (!repeats.check(slice, handles[i], link, marks)) {
                keysToSend.add(profileKeys[i]);
            }
            marksStarts[i + 1] = marks.size();
        }
    }

    private byte[] reply(int profileBytesMax) {
        ByteWriter profiles = new ByteWriter(Math.min(profileBytesMax, 256 * keysToSend.size()));
        long[] keys = keysToSend.toLongArray();
        var sent = new KeyFilter(keys.length);
        for (int i = 0; i < keys.length; i++) {
            sent.add(keys[i]);
            slice.comeToProfile(keys, i);
            slice.copyTo(profiles, Table.PROFILES, keys[i]);
            if (profiles.size() > profileBytesMax) {
                return new ByteWriter().bool(false).toBytes();
            }
        }
        ByteWriter unsettledGaps = new ByteWriter();
        ByteWriter settledMarks = new ByteWriter(marks.size());
        for (int i = 0, lastUnsettled = 0; i < profileKeys.length; i++) {
            if (sent.mayContain(profileKeys[i]) && keysToSend.contains(profileKeys[i])) {
                unsettledGaps.varint(i - lastUnsettled);
                lastUnsettled = i;
            } else {
                settledMarks.fewBytes(marks.array(), marksStarts[i], marksStarts[i + 1] - marksStarts[i]);
            }
        }
        return new ByteWriter(profiles.size() + unsettledGaps.size() + settledMarks.size() + 32)
                .bool(true)
                .nested(profiles.reader())
                .nested(unsettledGaps.reader())
                .nested(settledMarks.reader())
                .toBytes();
    }
}
