/**
 * The state machine that every replica of a shard runs. A {@code Shard} hands each {@code Command} to its
 * {@code TenantReplica}, whose {@code CommandRunner} applies it in the turns that the {@code WorkScheduler} gives.
 *
 * <ul>
 *   <li>A tenant's state: {@code SliceReplica}, and {@code HomeReplica} while its {@code Succession} says so.
 *   <li>Epochs: {@code EpochHeader}, {@code Overlap}, {@code RecentEpochs}, {@code Outbox}, {@code WriteSet}.
 *   <li>What one shard sends another: {@code Chunk}, {@code Fragments}, {@code Arrival}.
 *   <li>Followers that copy in place of running the rules: {@code SharedEffects}, {@code EffectsPost},
 *       {@code Patience}.
 * </ul>
 */
package io.idgraph.cluster.shard;
