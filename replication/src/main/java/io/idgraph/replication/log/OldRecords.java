package io.idgraph.replication.log;

import io.idgraph.replication.model.CommitPoint;
import io.idgraph.replication.model.EntryId;
import io.idgraph.replication.model.Membership;
import io.idgraph.replication.model.Trust;
import io.idgraph.wire.ByteReader;

/** Reads the records of file versions 1 and 2, and keeps what still has a meaning. */
final class OldRecords {
    private static final Trust[] DOUBTS = {Trust.PROVEN, Trust.OLD, Trust.LOST};

    private OldRecords() {}

    /** A floor was the log that the replica had yet to catch up with, or the entry that removed it. */
    static void readGroup(GroupStore group, ByteReader in) {
        int term = in.smallVarint();
        String votedFor = in.optional(ByteReader::string);
        CommitPoint settled = CommitPoint.read(in);
        Trust trust = readDoubt(in);
        CommitPoint floor = in.optional(OldRecords::readFloor);
        group.restore(term, votedFor, settled, floor == null ? trust : Trust.LOST, settled.index() == 0 ? floor : null);
    }

    static void readDisk(ByteReader in, DiskRecord disk) {
        disk.incarnation = in.i64();
        in.zigzag();
        in.bool();
        disk.firstSegment = in.varint();
        in.zigzag();
        for (int ownMarks = in.count(); ownMarks > 0; ownMarks--) {
            skipMark(in);
        }
        for (int peers = in.count(); peers > 0; peers--) {
            in.string();
            skipMark(in);
        }
    }

    /** Returns whether the machine had rebooted, and no peer had checked the disk since. */
    static boolean readWitnesses(ByteReader in) {
        in.list(ByteReader::string);
        return in.bool();
    }

    private static CommitPoint readFloor(ByteReader in) {
        in.smallVarint();
        EntryId.read(in);
        Membership.read(in);
        CommitPoint committed = CommitPoint.read(in);
        readDoubt(in);
        return committed;
    }

    private static Trust readDoubt(ByteReader in) {
        return in.constant(DOUBTS);
    }

    private static void skipMark(ByteReader in) {
        in.zigzag();
        in.varint();
        in.i64();
        in.varint();
    }
}
