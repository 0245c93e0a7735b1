package dev.attest.peer.tls;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.KeyStore;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.HexFormat;
import java.util.function.Predicate;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import javax.net.ssl.X509TrustManager;

/** An Ed25519 key that exists only in the memory of one process. Peers trust its fingerprint, not its certificate. */
final class PeerKey {
    private static final String ALGORITHM = "Ed25519";
    private static final HexFormat HEX = HexFormat.of();

    // The JDK cannot create certificates. With Ed25519 every field has a fixed length, so the DER encoding is constant.
    private static final String DER_ALGORITHM = "300506032b6570";
    private static final String DER_NAME = "3011310f300d06035504030c06617474657374"; // CN=attest
    private static final String DER_VALIDITY = // 1970 to 9999
            "3020170d3730303130313030303030305a180f39393939313233313233353935395a";

    private final PrivateKey privateKey;
    private final Certificate certificate;

    PeerKey() throws GeneralSecurityException {
        KeyPair pair = KeyPairGenerator.getInstance(ALGORITHM).generateKeyPair();
        privateKey = pair.getPrivate();
        String signedPart = "307e020101" + DER_ALGORITHM + DER_NAME + DER_VALIDITY + DER_NAME
                + HEX.formatHex(pair.getPublic().getEncoded());
        Signature signature = Signature.getInstance(ALGORITHM);
        signature.initSign(privateKey);
        signature.update(HEX.parseHex(signedPart));
        String encoded = "3081ca" + signedPart + DER_ALGORITHM + "034100" + HEX.formatHex(signature.sign());
        certificate = CertificateFactory.getInstance("X.509")
                .generateCertificate(new ByteArrayInputStream(HEX.parseHex(encoded)));
    }

    String getFingerprint() {
        return computeFingerprint(certificate);
    }

    static String computeFingerprint(Certificate certificate) {
        try {
            return HEX.formatHex(MessageDigest.getInstance("SHA-256")
                    .digest(certificate.getPublicKey().getEncoded()));
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException(e);
        }
    }

    /** Returns a context that presents this key, and accepts the keys whose fingerprints pass {@code isTrusted}. */
    SSLContext createContext(Predicate<String> isTrusted) throws GeneralSecurityException, IOException {
        // The store is never written, and PKCS12 would spend 10,000 iterations on its empty password.
        KeyStore store = KeyStore.getInstance("JKS");
        store.load(null, null);
        store.setKeyEntry("peer", privateKey, new char[0], new Certificate[] {certificate});
        KeyManagerFactory keys = KeyManagerFactory.getInstance("SunX509");
        keys.init(store, new char[0]);
        SSLContext context = SSLContext.getInstance(PeerConnection.PROTOCOL);
        context.init(keys.getKeyManagers(), new TrustManager[] {new FingerprintTrustManager(isTrusted)}, null);
        return context;
    }

    private record FingerprintTrustManager(Predicate<String> isTrusted) implements X509TrustManager {
        @Override
        public void checkClientTrusted(X509Certificate[] chain, String authType) throws CertificateException {
            if (!isTrusted.test(computeFingerprint(chain[0]))) {
                throw new CertificateException("no worker has published this key");
            }
        }

        @Override
        public void checkServerTrusted(X509Certificate[] chain, String authType) throws CertificateException {
            checkClientTrusted(chain, authType);
        }

        @Override
        public X509Certificate[] getAcceptedIssuers() {
            return new X509Certificate[0];
        }
    }
}
