/**
 * The state machine that every replica of a shard runs. A {@code Shard} hands each {@code Command} to its
 * {@code TenantReplica}, whose {@code CommandRunner} applies it in the turns that the {@code WorkScheduler} gives.
 * {@code Invariants} checks a home's counters after each step.
 */
package io.idgraph.cluster.shard;
