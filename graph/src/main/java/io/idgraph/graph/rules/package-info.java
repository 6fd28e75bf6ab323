/**
 * What events do: which pairs are linked, held or retracted, and which ID a profile gets.
 *
 * <p>The manual's "Concepts" page has the rules in outline, and the scenarios under {@code src/test} play them. These
 * are the finer points:
 *
 * <ul>
 *   <li>A pair is <i>in doubt</i> if, when a plain link first named it, the link's first identifier was a login or an
 *       email that already had an email (or a phone) among itself and its partners, and the pair brings another. It is
 *       also in doubt if either is introduced to somebody else. A confirmed link or a release ends the doubt. A link on
 *       a later day links the pair but leaves the doubt.
 *   <li>Once a second contact or another's email is held apart from a login, a first one of that type needs confirming too,
 *       unless it is the first email that the login ever had.
 *   <li>The pair that introduces a login to an email is <i>provisional</i>, as is each weak pair that is then linked
 *       inside their profile, or inside what a block of either has left. A released pair never is.
 *   <li>A weak identifier becomes <i>contested</i>, for good, when a new pair gives it a second login, email or
 *       phone, or any after its erasure. Held, doubted and retracted pairs count.
 *       Repair then holds its provisional pairs, and retries
 *       nothing.
 *   <li>A pair inside one profile is held only as blocked, for the limit on edges, or because a contested identifier
 *       would tie an introduced profile together.
 *   <li>A link that a block took apart is <i>cut</i>. It returns as it was if its two profiles have since gained only
 *       browsers that no block cut, and other returning pairs. Otherwise it is judged anew, but needs no confirmation.
 *   <li>When a pair that was blocked is judged and both profiles have an email, or both a phone, it is held: as
 *       unconfirmed if it brings that type and was neither confirmed nor cut, and as shared if it brings another type.
 *   <li>{@link io.idgraph.graph.rules.News} decides what in a link counts, and {@link io.idgraph.graph.rules.Places} whose
 *       claim came first. A pair that only waits for its turn is not in doubt.
 *   <li>An <i>alias</i> has one link at most, and its pairs are tried last. Its other pairs within its profile are stored as
 *       retractions without a time, which keep their marks. A block holds its pair without cutting it, and repair
 *       retries only such pairs. It outlasts its
 *       anchor's expiry if it has a held pair, since an expiry cannot read that pair's other end.
 * </ul>
 */
package io.idgraph.graph.rules;
