package io.idgraph.replication.model;

import io.idgraph.platform.Parcel;
import io.idgraph.replication.Hint;
import io.idgraph.replication.model.Message.Answer;
import io.idgraph.replication.model.Message.Append;
import io.idgraph.replication.model.Message.Appended;
import io.idgraph.replication.model.Message.Ballot;
import io.idgraph.replication.model.Message.Call;
import io.idgraph.replication.model.Message.CheckpointChunk;
import io.idgraph.replication.model.Message.FetchCheckpoint;
import io.idgraph.replication.model.Message.Forward;
import io.idgraph.replication.model.Message.Forwarded;
import io.idgraph.replication.model.Message.Hurry;
import io.idgraph.replication.model.Message.Pledge;
import io.idgraph.replication.model.Message.PledgeRequest;
import io.idgraph.replication.model.Message.Probe;
import io.idgraph.replication.model.Message.ProbeAck;
import io.idgraph.replication.model.Message.Progress;
import io.idgraph.replication.model.Message.Pull;
import io.idgraph.replication.model.Message.Pulled;
import io.idgraph.replication.model.Message.Recall;
import io.idgraph.replication.model.Message.Recalled;
import io.idgraph.replication.model.Message.Refused;
import io.idgraph.replication.model.Message.Reopening;
import io.idgraph.replication.model.Message.Stamp;
import io.idgraph.replication.model.Message.TakeOver;
import io.idgraph.replication.model.Message.Term;
import io.idgraph.replication.model.Message.Terms;
import io.idgraph.replication.model.Message.TermsRequest;
import io.idgraph.replication.model.Message.Vote;
import io.idgraph.replication.model.Message.VoteRequest;
import io.idgraph.replication.model.Message.Word;
import io.idgraph.replication.model.Message.WordRequest;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import io.idgraph.wire.MalformedException;
import java.util.List;

/** A message, with its group and its sender's run, as sent between nodes. */
public record Envelope(int group, Run run, Message message) {
    private static final int VERSION = 1;
    private static final Kind[] KINDS = Kind.values();

    private enum Kind {
        APPEND,
        APPENDED,
        REFUSED,
        VOTE_REQUEST,
        VOTE,
        TAKE_OVER,
        PROBE,
        PROBE_ACK,
        CALL,
        ANSWER,
        PULL,
        PULLED,
        FETCH,
        CHUNK,
        HURRY,
        FORWARD,
        FORWARDED,
        RECALL,
        RECALLED,
        REOPENING,
        PLEDGE_REQUEST,
        PLEDGE,
        PROGRESS,
        WORD_REQUEST,
        WORD,
        TERMS_REQUEST,
        TERMS
    }

    public Parcel encode() {
        ByteWriter out = new ByteWriter().u8(VERSION).i32(group);
        out.i64(run.number()).i64(run.previous()).varint(run.progress());
        switch (message) {
            case Append m -> {
                return endWith(m, out.constant(Kind.APPEND));
            }
            case Forward m -> {
                return endWith(
                        m.append(), m.last().write(out.constant(Kind.FORWARD).string(m.to())));
            }
            case Forwarded m -> {
                return endWith(m.append(), out.constant(Kind.FORWARDED).string(m.leader()));
            }
            case Appended m ->
                out.constant(Kind.APPENDED).varint(m.term()).varint(m.flow()).varint(m.lastIndex());
            case Refused m ->
                out.constant(Kind.REFUSED)
                        .varint(m.term())
                        .varint(m.previousIndex())
                        .varint(m.retryAfterIndex());
            case VoteRequest m ->
                m.last()
                        .write(out.constant(Kind.VOTE_REQUEST).varint(m.term()).constant(m.ballot()))
                        .i64(m.startId());
            case Vote m ->
                out.constant(Kind.VOTE)
                        .varint(m.term())
                        .bool(m.isPreVote())
                        .bool(m.granted())
                        .i64(m.startId());
            case TakeOver m -> m.last().write(out.constant(Kind.TAKE_OVER).varint(m.term()));
            case Probe m -> {
                out.constant(Kind.PROBE).varint(m.term()).varint(m.round()).varint(m.commitIndex());
                write(m.freshAt(), out).varint(m.freshIndex()).bool(m.isDraining());
            }
            case ProbeAck m -> {
                write(m.now(), out.constant(Kind.PROBE_ACK).varint(m.term()).varint(m.round()));
                m.fitness()
                        .write(out.varint(m.commitIndex())
                                .varint(m.appliedIndex())
                                .bool(m.isReady())
                                .bool(m.isBehind()));
            }
            case Hurry _ -> out.constant(Kind.HURRY);
            case Call m -> m.caller().write(out.constant(Kind.CALL).i64(m.nonce()));
            case Answer m -> {
                m.state().write(out.constant(Kind.ANSWER).i64(m.nonce()));
                m.hint().write(out.bool(m.releases()));
            }
            case Reopening _ -> out.constant(Kind.REOPENING);
            case PledgeRequest m ->
                m.last().write(out.constant(Kind.PLEDGE_REQUEST).varint(m.term()));
            case Pledge m ->
                out.constant(Kind.PLEDGE).varint(m.term()).bool(m.granted()).i64(m.nonce());
            case WordRequest m ->
                out.constant(Kind.WORD_REQUEST).i64(m.nonce()).list(m.voters(), (voter, item) -> item.string(voter));
            case Word m -> out.constant(Kind.WORD).i64(m.nonce()).i64(m.value());
            case TermsRequest m ->
                out.constant(Kind.TERMS_REQUEST).i64(m.survey()).list(m.groups(), (id, item) -> item.varint(id));
            case Terms m ->
                out.constant(Kind.TERMS)
                        .i64(m.survey())
                        .list(
                                m.terms(),
                                (term, item) -> item.varint(term.group())
                                        .varint(term.term())
                                        .varint(term.commitIndex()));
            case Progress _ -> out.constant(Kind.PROGRESS);
            case Recall m -> m.run().write(out.constant(Kind.RECALL));
            case Recalled m -> m.run().write(out.constant(Kind.RECALLED));
            case Pull m -> writePull(m, out.constant(Kind.PULL));
            case Pulled m -> {
                m.previous().write(writePull(m.pull(), out.constant(Kind.PULLED)));
                return Entry.endWith(m.entries(), out.varint(m.commitIndex()).varint(m.lastKnownCommit()));
            }
            case FetchCheckpoint m ->
                out.constant(Kind.FETCH).varint(m.minIndex()).i64(m.fileId()).varint(m.offset());
            case CheckpointChunk m ->
                out.constant(Kind.CHUNK)
                        .i64(m.fileId())
                        .varint(m.offset())
                        .varint(m.nextOffset())
                        .blob(m.frame());
        }
        return new Parcel(List.of(out.reader()));
    }

    public static Envelope decode(byte[] bytes) {
        ByteReader in = new ByteReader(bytes);
        if (in.u8() != VERSION) {
            throw new MalformedException("unknown version of the replication protocol");
        }
        Envelope envelope = new Envelope(in.i32(), new Run(in.i64(), in.i64(), in.varint()), readMessage(in));
        if (in.hasMore()) {
            throw new MalformedException("bytes follow the message");
        }
        return envelope;
    }

    private static Message readMessage(ByteReader in) {
        return switch (in.constant(KINDS)) {
            case APPEND -> readAppend(in);
            case FORWARD -> new Forward(in.string(), EntryId.read(in), readAppend(in));
            case FORWARDED -> new Forwarded(in.string(), readAppend(in));
            case APPENDED -> new Appended(in.smallVarint(), in.varint(), index(in));
            case REFUSED -> new Refused(in.smallVarint(), index(in), index(in));
            case VOTE_REQUEST ->
                new VoteRequest(in.smallVarint(), in.constant(Ballot.values()), EntryId.read(in), in.i64());
            case VOTE -> new Vote(in.smallVarint(), in.bool(), in.bool(), in.i64());
            case TAKE_OVER -> new TakeOver(in.smallVarint(), EntryId.read(in));
            case PROBE -> new Probe(in.smallVarint(), in.varint(), index(in), readStamp(in), index(in), in.bool());
            case PROBE_ACK ->
                new ProbeAck(
                        in.smallVarint(),
                        in.varint(),
                        readStamp(in),
                        index(in),
                        index(in),
                        in.bool(),
                        in.bool(),
                        Fitness.read(in));
            case HURRY -> new Hurry();
            case CALL -> new Call(in.i64(), ReplicaState.read(in));
            case ANSWER -> new Answer(in.i64(), ReplicaState.read(in), in.bool(), Hint.read(in));
            case REOPENING -> new Reopening();
            case PLEDGE_REQUEST -> new PledgeRequest(in.smallVarint(), EntryId.read(in));
            case PLEDGE -> new Pledge(in.smallVarint(), in.bool(), in.i64());
            case WORD_REQUEST -> new WordRequest(in.i64(), in.list(ByteReader::string));
            case WORD -> new Word(in.i64(), in.i64());
            case TERMS_REQUEST -> new TermsRequest(in.i64(), in.list(ByteReader::smallVarint));
            case TERMS ->
                new Terms(in.i64(), in.list(item -> new Term(item.smallVarint(), item.smallVarint(), index(item))));
            case PROGRESS -> new Progress();
            case RECALL -> new Recall(Run.Point.read(in));
            case RECALLED -> new Recalled(Run.Point.read(in));
            case PULL -> readPull(in);
            case PULLED ->
                new Pulled(readPull(in), EntryId.read(in), index(in), index(in), in.list(Entry::readFromMessage));
            case FETCH -> new FetchCheckpoint(index(in), in.i64(), index(in));
            case CHUNK -> new CheckpointChunk(in.i64(), index(in), index(in), in.blob());
        };
    }

    private static Parcel endWith(Append append, ByteWriter out) {
        append.previous().write(out.varint(append.term()));
        out.varint(append.commitIndex()).varint(append.flow()).bool(append.isOldest());
        return Entry.endWith(append.entries(), out);
    }

    private static Append readAppend(ByteReader in) {
        return new Append(
                in.smallVarint(), EntryId.read(in), index(in), in.varint(), in.bool(), in.list(Entry::readFromMessage));
    }

    private static long index(ByteReader in) {
        return EntryId.readIndex(in);
    }

    private static ByteWriter write(Stamp stamp, ByteWriter out) {
        return out.i64(stamp.clockId()).zigzag(stamp.millis());
    }

    private static ByteWriter writePull(Pull pull, ByteWriter out) {
        return pull.target().write(out).varint(pull.afterIndex());
    }

    private static Pull readPull(ByteReader in) {
        return new Pull(EntryId.read(in), index(in));
    }

    private static Stamp readStamp(ByteReader in) {
        return new Stamp(in.i64(), in.zigzag());
    }
}
