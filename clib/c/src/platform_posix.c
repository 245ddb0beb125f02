/* Unicode and the trusted authorities, on every system but Apple's. */
#include "client.h"
#ifndef __APPLE__
#include <stdlib.h>
#include <string.h>
#include <utf8proc.h>

int32_t sc_nfc(const void *text, int32_t length, void *composed, int32_t room) {
    utf8proc_uint8_t *result = NULL;
    utf8proc_ssize_t size = utf8proc_map(text, length, &result, UTF8PROC_STABLE | UTF8PROC_COMPOSE);
    bool fits = size >= 0 && size <= room;
    if (fits) memcpy(composed, result, size);
    free(result);
    return fits ? (int32_t) size : -1;
}

bool sc_trust_system(SSL_CTX *tls) { return SSL_CTX_set_default_verify_paths(tls); }
#endif
