package com.stagecast.relay.edge.dtls;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SymbolLookup;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.ref.Cleaner;
import java.util.Arrays;
import java.util.Collections;
import java.util.function.LongBinaryOperator;

/**
 * The functions of the system's OpenSSL 3 that DTLS needs, under their C names. All take only pointers and integers,
 * which 64-bit Linux passes alike, so one downcall serves them all. Cast the result to {@code int} where C returns one.
 */
@SuppressWarnings({"restricted", "ImmutableEnumChecker"})
enum OpenSsl {
    BIO_ctrl,
    BIO_new,
    BIO_read,
    BIO_s_mem,
    BIO_write,
    DTLS_method,
    DTLS_set_timer_cb,
    ERR_clear_error,
    EVP_sha256,
    OPENSSL_init_ssl,
    SSL_CTX_ctrl,
    SSL_CTX_free,
    SSL_CTX_new,
    SSL_CTX_set_cert_verify_callback,
    SSL_CTX_set_cipher_list,
    SSL_CTX_set_options,
    SSL_CTX_set_tlsext_use_srtp,
    SSL_CTX_set_verify,
    SSL_CTX_use_PrivateKey_ASN1,
    SSL_CTX_use_certificate_ASN1,
    SSL_SESSION_get_master_key,
    SSL_ctrl,
    SSL_do_handshake,
    SSL_export_keying_material,
    SSL_free,
    SSL_get_client_random,
    SSL_get_error,
    SSL_get_selected_srtp_profile,
    SSL_get_server_random,
    SSL_get_session,
    SSL_new,
    SSL_set_accept_state,
    SSL_set_bio,
    SSL_set_connect_state,
    X509_STORE_CTX_get0_cert,
    X509_digest;

    /** Frees what its owner dropped without closing, as a killed process of a simulation does. */
    static final Cleaner CLEANER = Cleaner.create();

    private static final int MOST_ARGUMENTS = 8;

    /** Or the library would free its tables at exit, under the threads that are still shaking hands. */
    private static final long OPENSSL_INIT_NO_ATEXIT = 0x80000;

    private static final MethodHandle DOWNCALL = Linker.nativeLinker().downcallHandle(ofLongs(MOST_ARGUMENTS));

    private MemorySegment function = MemorySegment.NULL;

    /** Must precede any call. */
    static synchronized void load() {
        if (OPENSSL_init_ssl.function.address() != 0) {
            return;
        }
        SymbolLookup library;
        try {
            library = SymbolLookup.libraryLookup("libssl.so.3", Arena.global());
        } catch (IllegalArgumentException missing) {
            throw new UncheckedIOException(new IOException(
                    "WebRTC needs OpenSSL 3, and libssl.so.3 was not found. Install the package libssl3 (Debian, Ubuntu)"
                            + " or openssl-libs (Red Hat, Amazon Linux)",
                    missing));
        }
        for (OpenSsl each : values()) {
            each.function = library.findOrThrow(each.name());
        }
        OPENSSL_init_ssl.require(OPENSSL_INIT_NO_ATEXIT);
    }

    /** A C function of up to two arguments, for the life of the process. It must not throw. */
    static long callback(LongBinaryOperator body) {
        FunctionDescriptor shape = ofLongs(2);
        try {
            MethodHandle target = MethodHandles.publicLookup()
                    .findVirtual(LongBinaryOperator.class, "applyAsLong", shape.toMethodType())
                    .bindTo(body);
            return Linker.nativeLinker()
                    .upcallStub(target, shape, Arena.global())
                    .address();
        } catch (ReflectiveOperationException e) {
            throw new LinkageError(e.getMessage(), e);
        }
    }

    /** The {@code long} at this address. */
    static long peek(long address) {
        return MemorySegment.ofAddress(address).reinterpret(Long.BYTES).get(JAVA_LONG, 0);
    }

    /** Arguments that are left out are 0. */
    long call(long... arguments) {
        long[] a = Arrays.copyOf(arguments, MOST_ARGUMENTS);
        try {
            return (long) DOWNCALL.invokeExact(function, a[0], a[1], a[2], a[3], a[4], a[5], a[6], a[7]);
        } catch (Throwable e) {
            throw new IllegalStateException("cannot call " + this, e);
        }
    }

    /** For a function that returns a positive {@code int} if it succeeds. */
    void require(long... arguments) {
        if ((int) call(arguments) <= 0) {
            throw new IllegalStateException("OpenSSL's " + this + " failed");
        }
    }

    /** For a function that returns a pointer. */
    long create(long... arguments) {
        long pointer = call(arguments);
        if (pointer == 0) {
            throw new IllegalStateException("OpenSSL's " + this + " failed");
        }
        return pointer;
    }

    private static FunctionDescriptor ofLongs(int count) {
        return FunctionDescriptor.of(
                JAVA_LONG, Collections.nCopies(count, JAVA_LONG).toArray(MemoryLayout[]::new));
    }
}
