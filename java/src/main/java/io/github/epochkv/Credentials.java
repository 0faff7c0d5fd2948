package io.github.epochkv;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyStore;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;

/** The identity in a directory with ca.crt, tls.crt and tls.key. Its methods read files, so the event loop must not call them. */
final class Credentials {
    private static final System.Logger LOGGER = System.getLogger(Credentials.class.getName());
    /** The UTF-8 encoding of U+FEFF, decoded as ISO 8859-1. */
    private static final String BYTE_ORDER_MARK = "\357\273\277";
    private static final int DNS_NAME_TYPE = 2;
    private static final Pattern KEY_BLOCK = Pattern.compile("-----BEGIN PRIVATE KEY-----([^-]+)-----END PRIVATE KEY-----");
    private static final Pattern MEMBER_URI = Pattern.compile("epochkv:(//[^/]*/)?member");

    private final Path directory;
    private List<String> lastFiles;
    private Material material;

    /** A connection whose server is verified, with that server's certificates. */
    record Handshake(TlsStream stream, X509Certificate[] chain) {
    }

    private record Material(SSLContext context, X509TrustManager trustManager, String name) {
    }

    Credentials(Path directory) {
        this.directory = directory;
        try {
            lastFiles = readFiles();
            material = parseFiles(lastFiles);
        } catch (IOException | GeneralSecurityException e) {
            throw new IllegalArgumentException("the TLS directory " + directory + " holds no valid identity: " + e, e);
        }
    }

    /** Performs a handshake on socket with the files' current content, and requires that the server's certificate names host. */
    Handshake performHandshake(SocketChannel socket, String host, int port) throws IOException, CertificateException {
        boolean isNameCheckedByJdk = !host.contains("_"); // The JDK rejects such a name without a comparison.
        TlsStream stream = new TlsStream(socket, createEngine(host, port, isNameCheckedByJdk));
        X509Certificate[] chain = stream.performHandshake();
        if (!isNameCheckedByJdk) {
            checkDnsName(chain[0], host);
        }
        verifyServer(chain);
        return new Handshake(stream, chain);
    }

    private SSLEngine createEngine(String host, int port, boolean checksName) {
        SSLEngine engine = loadMaterial().context.createSSLEngine(host, port);
        SSLParameters parameters = engine.getSSLParameters();
        parameters.setProtocols(new String[] {"TLSv1.3"});
        parameters.setEndpointIdentificationAlgorithm(checksName ? "HTTPS" : null);
        engine.setUseClientMode(true);
        engine.setSSLParameters(parameters);
        return engine;
    }

    /** Requires that chain is a member's, has not expired, and has an authority that ca.crt lists now. */
    void verifyServer(X509Certificate[] chain) throws CertificateException {
        loadMaterial().trustManager.checkServerTrusted(chain, "UNKNOWN");
        checkMemberRole(chain[0]);
    }

    private static Collection<List<?>> listAlternativeNames(X509Certificate certificate) throws CertificateException {
        return Objects.requireNonNullElse(certificate.getSubjectAlternativeNames(), List.of());
    }

    /** Requires that certificate has the DNS name host, or a wildcard for its first label. */
    static void checkDnsName(X509Certificate certificate, String host) throws CertificateException {
        String expected = host.replaceFirst("\\.$", "");
        String wildcard = expected.replaceFirst("^[^.]+\\.", "*.");
        List<String> names = listAlternativeNames(certificate).stream()
                .filter(name -> name.get(0).equals(DNS_NAME_TYPE)).map(name -> name.get(1).toString()).toList();
        if (names.stream().noneMatch(name -> name.equalsIgnoreCase(expected) || name.equalsIgnoreCase(wildcard))) {
            throw new CertificateException("the server's certificate has the DNS names " + names + ", expected " + host);
        }
    }

    static void checkMemberRole(X509Certificate certificate) throws CertificateException {
        List<String> rights = listAlternativeNames(certificate).stream()
                .map(name -> name.get(1).toString()).filter(name -> name.startsWith("epochkv:")).toList();
        if (rights.size() != 1 || !MEMBER_URI.matcher(rights.get(0)).matches()) {
            throw new CertificateException("the server's certificate has the rights " + rights + ", expected [epochkv:member]");
        }
    }

    /** The previous identity stays in use while the files are invalid, as in the middle of their replacement. */
    private synchronized Material loadMaterial() {
        List<String> previousFiles = lastFiles;
        lastFiles = List.of();
        try {
            lastFiles = readFiles();
            if (!lastFiles.equals(previousFiles)) {
                Material next = parseFiles(lastFiles);
                // Outcomes are stored by name. Under another, a retry would apply a second time.
                if (!next.name.equals(material.name)) {
                    throw new CertificateException("tls.crt has the name " + next.name + ", expected " + material.name);
                }
                material = next;
            }
        } catch (IOException | GeneralSecurityException e) {
            if (!lastFiles.equals(previousFiles)) {
                LOGGER.log(System.Logger.Level.WARNING, "keeping the previous identity of {0}: {1}", directory, e);
            }
        }
        return material;
    }

    private List<String> readFiles() throws IOException {
        List<String> files = new ArrayList<>();
        for (String name : List.of("ca.crt", "tls.crt", "tls.key")) {
            files.add(Files.readString(directory.resolve(name), ISO_8859_1));
        }
        return files;
    }

    private static Material parseFiles(List<String> files) throws IOException, GeneralSecurityException {
        char[] noPassword = {};
        KeyStore authorities = KeyStore.getInstance("JKS");
        authorities.load(null, null);
        for (X509Certificate authority : parseCertificates(files.get(0))) {
            authorities.setCertificateEntry("authority-" + authorities.size(), authority);
        }
        TrustManagerFactory trustFactory = TrustManagerFactory.getInstance("PKIX");
        trustFactory.init(authorities);

        X509Certificate[] chain = parseCertificates(files.get(1));
        KeyStore identity = KeyStore.getInstance("JKS");
        identity.load(null, null);
        identity.setKeyEntry("identity", parseKey(files.get(2), chain[0]), noPassword, chain);
        KeyManagerFactory keyFactory = KeyManagerFactory.getInstance("SunX509");
        keyFactory.init(identity, noPassword);

        SSLContext context = SSLContext.getInstance("TLSv1.3");
        context.init(keyFactory.getKeyManagers(), trustFactory.getTrustManagers(), null);
        return new Material(context, (X509TrustManager) trustFactory.getTrustManagers()[0], chain[0].getSubjectX500Principal().getName());
    }

    private static X509Certificate[] parseCertificates(String pem) throws CertificateException {
        String unmarked = pem.replace(BYTE_ORDER_MARK, ""); // Concatenated files have one each.
        X509Certificate[] certificates = CertificateFactory.getInstance("X.509")
                .generateCertificates(new ByteArrayInputStream(unmarked.getBytes(ISO_8859_1))).toArray(new X509Certificate[0]);
        if (certificates.length == 0) {
            throw new CertificateException("ca.crt or tls.crt has no certificate");
        }
        return certificates;
    }

    private static PrivateKey parseKey(String pem, X509Certificate certificate) throws GeneralSecurityException {
        Matcher block = KEY_BLOCK.matcher(pem);
        if (!block.find()) {
            throw new GeneralSecurityException("tls.key has no PRIVATE KEY block; convert it with openssl pkcs8 -topk8 -nocrypt");
        }
        String algorithm = certificate.getPublicKey().getAlgorithm();
        PrivateKey key;
        try {
            key = KeyFactory.getInstance(algorithm).generatePrivate(new PKCS8EncodedKeySpec(Base64.getMimeDecoder().decode(block.group(1))));
        } catch (IllegalArgumentException e) {
            throw new GeneralSecurityException("tls.key is not Base64", e);
        }
        String signatureAlgorithm = switch (algorithm) {
            case "EC" -> "SHA256withECDSA";
            case "RSA" -> "SHA256withRSA";
            default -> algorithm;
        };
        Signature signature = Signature.getInstance(signatureAlgorithm);
        signature.initSign(key);
        byte[] proof = signature.sign();
        signature.initVerify(certificate.getPublicKey());
        if (!signature.verify(proof)) {
            throw new GeneralSecurityException("tls.key does not match tls.crt");
        }
        return key;
    }
}
