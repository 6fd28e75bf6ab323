package io.idgraph.cluster.shard;

/**
 * What the log of a stand-in's first home says of it. The directory cannot be asked, since either may go back without the
 * other. The ordinal is stored.
 */
public enum StandInStage {
    /** It was not built here, or is a copy, whose home comes only when it is whole. */
    NONE,
    /** It holds only part of the tenant. */
    UNFINISHED,
    /** It may take the name. */
    FINISHED,
    /** It has had the name, and may hold what its predecessor lacks. */
    IN_USE;

    StandInStage after(Command.Kind kind) {
        return switch (kind) {
            case BEGIN_STAND_IN -> this == NONE ? UNFINISHED : this;
            case FINISH_STAND_IN -> this == IN_USE ? this : FINISHED;
            case EVENTS, POLICY, EPOCH, HAND_OVER -> this == FINISHED ? IN_USE : this;
            case GIVE_WAY, YIELD -> this == UNFINISHED ? NONE : this;
            default -> this;
        };
    }
}
