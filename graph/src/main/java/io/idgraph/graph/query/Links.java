package io.idgraph.graph.query;

import io.idgraph.graph.answer.Link;
import io.idgraph.graph.profile.Marks;
import io.idgraph.graph.profile.Neighbours;
import io.idgraph.graph.profile.Profile;
import it.unimi.dsi.fastutil.ints.IntArrayFIFOQueue;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Breadth-first walks that list a profile's linked pairs for people to read. */
final class Links {
    private static final int UNSEEN = -1;

    private Links() {}

    static List<Link> shortestPath(Profile profile, int start, int goal, int linksMax) {
        Neighbours neighbours = profile.edges().neighbours();
        // The search runs from the goal, so that its trail reads from the start.
        int[] towardsGoal = new int[profile.members().slots()];
        Arrays.fill(towardsGoal, UNSEEN);
        towardsGoal[goal] = goal;
        IntArrayFIFOQueue queue = new IntArrayFIFOQueue();
        queue.enqueue(goal);
        for (int depth = 0, leftAtDepth = 1; towardsGoal[start] == UNSEEN; leftAtDepth--) {
            if (leftAtDepth == 0) {
                leftAtDepth = queue.size();
                depth++;
            }
            if (depth == linksMax) {
                throw new AnswerTooLargeException("the shortest chain has more than " + linksMax + " links");
            }
            int member = queue.dequeueInt();
            for (int i = 0; i < neighbours.degree(member); i++) {
                int neighbour = neighbours.neighbour(member, i);
                if (towardsGoal[neighbour] == UNSEEN) {
                    towardsGoal[neighbour] = member;
                    queue.enqueue(neighbour);
                }
            }
        }
        List<Link> path = new ArrayList<>();
        for (int member = start; member != goal; member = towardsGoal[member]) {

            int next = towardsGoal[member];
            path.add(link(profile, member, next, profile.edges().find(member, next)));
        }
        return path;
    }

    /** Up to {@code most} links, those nearest the start first. */
    static List<Link> nearest(Profile profile, int start, int most) {
        Neighbours neighbours = profile.edges().neighbours();
        List<Link> links = new ArrayList<>();
        IntSet listed = new IntOpenHashSet();
        IntSet reached = new IntOpenHashSet(new int[] {start});
        IntArrayFIFOQueue queue = new IntArrayFIFOQueue();
        queue.enqueue(start);
        while (!queue.isEmpty() && links.size() < most) {
            int member = queue.dequeueInt();
            for (int i = 0; i < neighbours.degree(member) && links.size() < most; i++) {
                int neighbour = neighbours.neighbour(member, i);
                if (listed.add(neighbours.edge(member, i))) {
                    links.add(link(profile, member, neighbour, neighbours.edge(member, i)));
                }
                if (reached.add(neighbour)) {
                    queue.enqueue(neighbour);
                }
            }
        }
        return links;
    }

    private static Link link(Profile profile, int from, int to, int edge) {
        long mark = profile.edges().mark(edge);
        return new Link(profile.members().get(from), profile.members().get(to), mark == Marks.NONE ? null : mark);
    }
}
