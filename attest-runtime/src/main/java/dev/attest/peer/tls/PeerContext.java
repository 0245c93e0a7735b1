package dev.attest.peer.tls;

import dev.attest.peer.PeerDirectory;
import javax.net.ssl.SSLContext;

/** What the parts of a started network share. */
record PeerContext(SSLContext tls, PeerDirectory directory, PeerThreads threads) {}
