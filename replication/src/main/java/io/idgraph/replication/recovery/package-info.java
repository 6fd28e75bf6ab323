/**
 * How a replica that may have forgotten something comes to count again. Start at
 * {@link io.idgraph.replication.recovery.Readmission}.
 *
 * <p>That rule makes any one rolled-back disk harmless, noticed or not. A disk is also known to have gone back, and no
 * operator can vouch for it, if it is empty, damaged, a copy or marked as restored, if its log ends before the note in
 * memory, or if a peer has met a later run of the node. A group with one such disk heals itself. With two it waits
 * until an operator accepts the loss, and is then reopened from its <i>heir</i>, the replica with the best log:
 *
 * <ol>
 *   <li>The heir applies its whole log.
 *   <li>The other survivors pledge on disk to follow no earlier history, if their logs have not changed since they were
 *       counted.
 *   <li>One entry of the control group gives the shard a generation above any that is known, so of rival heirs only the
 *       first wins. No log of an earlier generation votes or leads after that.
 *   <li>The heir writes a checkpoint in that generation, which the others fetch.
 * </ol>
 *
 * <p>A node that was long away may hold a replica of a group that has since moved. So a roll call also goes to the
 * nodes that the newest directory names. Such a replica is deleted only when one of their logs shows its removal, and
 * never on the directory's word, since that may have been restored too.
 */
package io.idgraph.replication.recovery;
