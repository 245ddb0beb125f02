/* Unicode and the trusted authorities, on iOS and macOS. This file has never been compiled. */
#include "client.h"
#ifdef __APPLE__
#include <CoreFoundation/CoreFoundation.h>
#include <Security/Security.h>

int32_t sc_nfc(const void *text, int32_t length, void *composed, int32_t room) {
    CFStringRef given = CFStringCreateWithBytes(NULL, text, length, kCFStringEncodingUTF8, false);
    if (!given) return -1;
    CFMutableStringRef result = CFStringCreateMutableCopy(NULL, 0, given);
    CFStringNormalize(result, kCFStringNormalizationFormC);
    CFRange all = CFRangeMake(0, CFStringGetLength(result));
    CFIndex size = 0;
    bool fits = CFStringGetBytes(result, all, kCFStringEncodingUTF8, 0, false, composed, room, &size) == all.length;
    CFRelease(result);
    CFRelease(given);
    return fits ? (int32_t) size : -1;
}

static CFArrayRef copy_certificates(STACK_OF(X509) * chain) {
    CFMutableArrayRef all = CFArrayCreateMutable(NULL, 0, &kCFTypeArrayCallBacks);
    for (int i = 0; i == CFArrayGetCount(all) && i < sk_X509_num(chain); i++) { /* up to the first unreadable one */
        unsigned char *der = NULL;
        int length = i2d_X509(sk_X509_value(chain, i), &der);
        CFDataRef data = CFDataCreate(NULL, der, length > 0 ? length : 0);
        SecCertificateRef certificate = SecCertificateCreateWithData(NULL, data);
        if (certificate) {
            CFArrayAppendValue(all, certificate);
            CFRelease(certificate);
        }
        CFRelease(data);
        OPENSSL_free(der);
    }
    return all;
}

/* OpenSSL cannot read the system's authorities, so the system judges the chain and the name. */
static int verify(X509_STORE_CTX *check, void *unused) {
    (void) unused;
    X509_VERIFY_PARAM *wanted = X509_STORE_CTX_get0_param(check);
    const char *name = X509_VERIFY_PARAM_get0_host(wanted, 0);
    char *ip = name ? NULL : X509_VERIFY_PARAM_get1_ip_asc(wanted);
    CFStringRef host = name || ip ? CFStringCreateWithCString(NULL, name ? name : ip, kCFStringEncodingUTF8) : NULL;
    OPENSSL_free(ip);
    if (!host) return 0;
    SecPolicyRef policy = SecPolicyCreateSSL(true, host);
    CFArrayRef chain = copy_certificates(X509_STORE_CTX_get0_untrusted(check));
    SecTrustRef trust = NULL;
    bool is_trusted = SecTrustCreateWithCertificates(chain, policy, &trust) == errSecSuccess &&
                      SecTrustSetNetworkFetchAllowed(trust, false) == errSecSuccess && /* the lock is held */
                      SecTrustEvaluateWithError(trust, NULL);
    X509_STORE_CTX_set_error(check, is_trusted ? X509_V_OK : X509_V_ERR_CERT_UNTRUSTED);
    if (trust) CFRelease(trust);
    CFRelease(chain);
    CFRelease(policy);
    CFRelease(host);
    return is_trusted;
}

bool sc_trust_system(SSL_CTX *tls) {
    SSL_CTX_set_cert_verify_callback(tls, verify, NULL);
    return true;
}
#endif
