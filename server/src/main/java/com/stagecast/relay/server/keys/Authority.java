package com.stagecast.relay.server.keys;

import java.io.IOException;
import java.io.StringReader;
import java.io.StringWriter;
import java.math.BigInteger;
import java.net.InetAddress;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.SecureRandom;
import java.security.cert.CertificateException;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.stream.Stream;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.AuthorityKeyIdentifier;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.asn1.x509.SubjectKeyIdentifier;
import org.bouncycastle.asn1.x509.SubjectPublicKeyInfo;
import org.bouncycastle.cert.CertException;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.bc.BcX509ExtensionUtils;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.openssl.jcajce.JcaPKCS8Generator;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.RuntimeOperatorException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.operator.jcajce.JcaContentVerifierProviderBuilder;
import org.bouncycastle.util.encoders.DecoderException;

/** The cluster's own certificate authority, for its HTTPS ports. Keys are P-256, which every browser takes. */
public final class Authority {
    private static final Duration AUTHORITY_LIFE = Duration.ofDays(3650);
    private static final Duration SERVER_LIFE = Duration.ofDays(397);
    private static final Duration CLOCK_LEEWAY = Duration.ofDays(1);

    /** A certificate and its private key, as PEM text. */
    public record Pem(String certificate, String key) {}

    private final X509CertificateHolder certificate;
    private final PrivateKey key;

    public Authority(Pem pem) throws IOException {
        if (!(parse(pem.certificate()) instanceof X509CertificateHolder holder)
                || !(parse(pem.key()) instanceof PrivateKeyInfo info)) {
            throw new IOException("the authority's files are not a PEM certificate and a PKCS#8 key");
        }
        certificate = holder;
        key = new JcaPEMKeyConverter().getPrivateKey(info);
    }

    public static Pem generate() throws IOException {
        KeyPair pair = newPair();
        X500Name name = new X500Name("CN=Stagecast cluster authority");
        X509v3CertificateBuilder draft = draft(name, name, pair, AUTHORITY_LIFE)
                .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
                .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
        return sign(draft, pair.getPrivate(), pair);
    }

    /** A fresh key and certificate for a server at this address and these DNS names. */
    public Pem issue(String node, List<InetAddress> ips, List<String> hostNames) throws IOException {
        KeyPair pair = newPair();
        GeneralName[] names = namesOf(ips, hostNames);
        X509v3CertificateBuilder draft = draft(certificate.getSubject(), new X500Name("CN=" + node), pair, SERVER_LIFE)
                .addExtension(Extension.subjectAlternativeName, false, new GeneralNames(names))
                .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(KeyPurposeId.id_kp_serverAuth))
                .addExtension(Extension.authorityKeyIdentifier, false, new AuthorityKeyIdentifier(keyIdentifier()));
        Pem issued = sign(draft, key, pair);
        if (!isIssuerOf((X509CertificateHolder) parse(issued.certificate()))) {
            throw new IOException("the authority's key is not the key of its certificate");
        }
        return issued;
    }

    /** Whether this authority issued the first certificate of a chain, and that lacks one of the addresses or names. */
    public boolean hasOutgrown(String chain, List<InetAddress> ips, List<String> hostNames) {
        try {
            if (!(parse(chain) instanceof X509CertificateHolder first) || !isIssuerOf(first)) {
                return false;
            }
            GeneralNames has = GeneralNames.fromExtensions(first.getExtensions(), Extension.subjectAlternativeName);
            return has == null || !List.of(has.getNames()).containsAll(List.of(namesOf(ips, hostNames)));
        } catch (IOException | DecoderException notOurs) {
            return false;
        }
    }

    private boolean isIssuerOf(X509CertificateHolder issued) {
        try {
            return issued.getIssuer().equals(certificate.getSubject())
                    && issued.isSignatureValid(new JcaContentVerifierProviderBuilder().build(certificate));
        } catch (CertException
                | CertificateException
                | OperatorCreationException
                | RuntimeOperatorException anotherKindOfKey) {
            return false;
        }
    }

    /** Clients find the authority by this, and each tool that makes one reckons it in its own way. */
    private byte[] keyIdentifier() {
        SubjectKeyIdentifier stated = SubjectKeyIdentifier.fromExtensions(certificate.getExtensions());
        return (stated != null
                        ? stated
                        : new BcX509ExtensionUtils().createSubjectKeyIdentifier(certificate.getSubjectPublicKeyInfo()))
                .getKeyIdentifier();
    }

    private static GeneralName[] namesOf(List<InetAddress> ips, List<String> hostNames) {
        return Stream.concat(
                        ips.stream().map(ip -> new GeneralName(GeneralName.iPAddress, ip.getHostAddress())),
                        hostNames.stream().map(name -> new GeneralName(GeneralName.dNSName, name)))
                .toArray(GeneralName[]::new);
    }

    private static X509v3CertificateBuilder draft(X500Name issuer, X500Name subject, KeyPair pair, Duration life)
            throws IOException {
        Instant from = Instant.now().minus(CLOCK_LEEWAY);
        SubjectPublicKeyInfo publicKey =
                SubjectPublicKeyInfo.getInstance(pair.getPublic().getEncoded());
        BigInteger serial = new BigInteger(127, new SecureRandom());
        return new X509v3CertificateBuilder(
                        issuer, serial, Date.from(from), Date.from(from.plus(life)), subject, publicKey)
                .addExtension(
                        Extension.subjectKeyIdentifier,
                        false,
                        new BcX509ExtensionUtils().createSubjectKeyIdentifier(publicKey));
    }

    private static Pem sign(X509v3CertificateBuilder draft, PrivateKey signer, KeyPair subject) throws IOException {
        try {
            X509CertificateHolder signed = draft.build(new JcaContentSignerBuilder("SHA256withECDSA").build(signer));
            return new Pem(pem(signed), pem(new JcaPKCS8Generator(subject.getPrivate(), null).generate()));
        } catch (OperatorCreationException e) {
            throw new IOException("the authority's key is not an elliptic-curve key", e);
        }
    }

    private static KeyPair newPair() {
        try {
            KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
            generator.initialize(new ECGenParameterSpec("secp256r1"));
            return generator.generateKeyPair();
        } catch (GeneralSecurityException e) {
            throw new AssertionError("every Java platform has P-256", e);
        }
    }

    private static Object parse(String pem) throws IOException {
        return new PEMParser(new StringReader(pem)).readObject();
    }

    private static String pem(Object object) throws IOException {
        StringWriter text = new StringWriter();
        try (JcaPEMWriter writer = new JcaPEMWriter(text)) {
            writer.writeObject(object);
        }
        return text.toString();
    }
}
