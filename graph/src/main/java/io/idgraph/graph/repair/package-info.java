/**
 * The search for hubs to block, introductions to part and held pairs to retry.
 *
 * <p>A hub counts its held and retracted partners too. It is spared while exactly one of its pairs with that type is
 * confirmed, linked and not in doubt, but a weak identifier with 20 logins never is. Retries take cut pairs first. Ties
 * go to the higher level, the stronger first type, pairs not in doubt, the lower mark, and the identifiers' bytes.
 */
package io.idgraph.graph.repair;
