/* Where the translated core and the C half call each other. Call.java and Service.java give the arguments. */
#pragma once
#include <stdint.h>

/* The core takes one caller at a time in the whole process. */
int sc_core_start(int argc, char **argv);
int64_t sc_core_call(int32_t client, int32_t call, int64_t first, int64_t second, int64_t third, int64_t bytes,
                     int32_t length);

/* None of the rest may call the core or keep a pointer. */
int64_t sc_serve(int32_t service, const void *numbers, int32_t count, void *bytes, int32_t length);

/* These return 0 on failure. */
int32_t sc_sha1(const void *message, int32_t length, void *hash);
int32_t sc_sha256(const void *message, int32_t length, void *hash);
int32_t sc_hmac(const void *key, int32_t key_length, const void *message, int32_t length, void *tag);
int32_t sc_x25519(const void *secret, const void *point, void *product);
int32_t sc_ed25519_verify(const void *public_key, const void *message, int32_t length, const void *signature);

/* Returns the length of the text in Unicode's form NFC, or -1. */
int32_t sc_nfc(const void *text, int32_t length, void *composed, int32_t room);

#define sc_keep(function) ((void) (function))
#define sc_nothing()
