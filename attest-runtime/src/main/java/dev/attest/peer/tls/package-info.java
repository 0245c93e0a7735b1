/** The peer network over the JDK's TLS, with one blocking thread for each connection in use. */
@NullMarked
package dev.attest.peer.tls;

import org.jspecify.annotations.NullMarked;
