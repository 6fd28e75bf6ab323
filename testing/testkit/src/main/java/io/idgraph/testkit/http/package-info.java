/** The public HTTP API as the tests speak it, with nothing borrowed from the server or the client library. */
package io.idgraph.testkit.http;
