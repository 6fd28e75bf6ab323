package io.idgraph.replication.model;

import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.List;
import java.util.stream.Stream;

/** The nodes of a group. Learners get the log but have no say. */
public record Membership(List<String> voters, List<String> learners) {
    /** How many voters a group has between moves. */
    public static final int VOTERS = 3;

    public static final Membership NONE = new Membership(List.of(), List.of());

    public Membership {
        voters = List.copyOf(voters);
        learners = List.copyOf(learners);
    }

    public List<String> nodes() {
        return Stream.concat(voters.stream(), learners.stream()).toList();
    }

    public boolean contains(String node) {
        return voters.contains(node) || learners.contains(node);
    }

    public int majority() {
        return voters.size() / 2 + 1;
    }

    public Membership without(String node) {
        return new Membership(except(voters, node), except(learners, node));
    }

    public Membership withLearner(String node) {
        return new Membership(voters, plus(learners, node));
    }

    public Membership promoting(String node) {
        return new Membership(plus(voters, node), except(learners, node));
    }

    public ByteWriter write(ByteWriter out) {
        return out.strings(voters).strings(learners);
    }

    public static Membership read(ByteReader in) {
        return new Membership(in.list(ByteReader::string), in.list(ByteReader::string));
    }

    private static List<String> except(List<String> nodes, String node) {
        return nodes.stream().filter(other -> !other.equals(node)).toList();
    }

    private static List<String> plus(List<String> nodes, String node) {
        return Stream.concat(nodes.stream(), Stream.of(node)).toList();
    }
}
