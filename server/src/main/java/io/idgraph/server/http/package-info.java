/** An HTTP/1.1 server on Netty, bounded in memory and time. It knows nothing of the API. */
package io.idgraph.server.http;
