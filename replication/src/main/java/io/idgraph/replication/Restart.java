package io.idgraph.replication;

import java.util.List;

/**
 * How a group goes on in a restored cluster: at this generation, with these voters, from the log of the first.
 *
 * @param seconds for {@link StateMachine#resumeAfterLoss}
 */
public record Restart(int generation, int seconds, List<String> members) {
    public String heir() {
        return members.getFirst();
    }
}
