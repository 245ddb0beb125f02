/* The core's hashes and curves, from OpenSSL. */
#include "bridge.h"
#include <openssl/evp.h>
#include <openssl/hmac.h>

#define KEY_BYTES 32
#define SIGNATURE_BYTES 64

int32_t sc_sha1(const void *message, int32_t length, void *hash) {
    return EVP_Digest(message, length, hash, NULL, EVP_sha1(), NULL);
}

int32_t sc_sha256(const void *message, int32_t length, void *hash) {
    return EVP_Digest(message, length, hash, NULL, EVP_sha256(), NULL);
}

int32_t sc_hmac(const void *key, int32_t key_length, const void *message, int32_t length, void *tag) {
    return HMAC(EVP_sha256(), key, key_length, message, length, tag, NULL) != NULL;
}

int32_t sc_x25519(const void *secret, const void *point, void *product) {
    EVP_PKEY *own = EVP_PKEY_new_raw_private_key(EVP_PKEY_X25519, NULL, secret, KEY_BYTES);
    EVP_PKEY *other = EVP_PKEY_new_raw_public_key(EVP_PKEY_X25519, NULL, point, KEY_BYTES);
    EVP_PKEY_CTX *exchange = own && other ? EVP_PKEY_CTX_new(own, NULL) : NULL;
    int32_t agreed = exchange && EVP_PKEY_derive_init(exchange) == 1 &&
                     EVP_PKEY_derive_set_peer(exchange, other) == 1 &&
                     EVP_PKEY_derive(exchange, product, &(size_t){KEY_BYTES}) == 1;
    EVP_PKEY_CTX_free(exchange);
    EVP_PKEY_free(other);
    EVP_PKEY_free(own);
    return agreed;
}

int32_t sc_ed25519_verify(const void *public_key, const void *message, int32_t length, const void *signature) {
    EVP_PKEY *key = EVP_PKEY_new_raw_public_key(EVP_PKEY_ED25519, NULL, public_key, KEY_BYTES);
    EVP_MD_CTX *check = EVP_MD_CTX_new();
    int32_t is_valid = key && check && EVP_DigestVerifyInit(check, NULL, NULL, NULL, key) == 1 &&
                       EVP_DigestVerify(check, signature, SIGNATURE_BYTES, message, length) == 1;
    EVP_MD_CTX_free(check);
    EVP_PKEY_free(key);
    return is_valid;
}
