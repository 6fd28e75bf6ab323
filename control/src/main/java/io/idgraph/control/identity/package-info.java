/**
 * Which cluster a node is in, whom it talks to, and the new identity that a restore gives it.
 *
 * <p>Nodes show the cluster's ID in each handshake, and two clusters never exchange a message. Unmarked snapshots can
 * still give one ID two histories. So each control leader moves the directory's version on by a random amount, and the
 * directory remembers the ranges that it skipped. A copy whose version lies in one of them is from another history.
 *
 * <p>A whole cluster goes back only by a restore, which gives it a new ID. A node that is killed at any step goes on
 * from its disk.
 *
 * <ol>
 *   <li>Each marked node draws a random seal, and talks only to nodes with the same token and source. An empty node
 *       whose seeds are marked joins them as a stand-in.
 *   <li>The nodes pass on the newest directory, and the nodes that an operator has named as gone.
 *   <li>Once all agree on those, the first of them makes the plan: the new ID, and three members for each group, of
 *       which the heir has the best log.
 *   <li>A node takes a plan that names its seal. It makes its replicas unproven, and saves the plan and the ID in one
 *       write.
 *   <li>Each heir applies its whole log and writes a checkpoint in a new generation. The usual roll call then admits
 *       the members.
 * </ol>
 */
package io.idgraph.control.identity;
