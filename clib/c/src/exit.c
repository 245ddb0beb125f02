/* A process may exit while its clients run, and OpenSSL then frees its state. So the library stops using it first. */
#include "client.h"

#include <signal.h>
#include <stdatomic.h>
#include <stdlib.h>
#include <unistd.h>

static atomic_bool exiting;
static atomic_int unlocked_users;
static _Thread_local bool is_user;
static pid_t owner;

bool sc_is_exiting(void) { return exiting; }

bool sc_borrow_openssl(void) {
    is_user = true;
    unlocked_users++;
    if (!exiting) return true;
    sc_return_openssl();
    return false;
}

void sc_return_openssl(void) {
    unlocked_users--;
    is_user = false;
}

static void stop_clients(void) {
    if (getpid() != owner) return; /* a forked child has none of the threads, and may have a lock that one held */
    bool may_lock = !sc_has_lock(); /* a signal's handler may exit from inside a call */
    if (may_lock) {
        sigset_t broken_pipe; /* a goodbye through a dead tunnel must not change how the process ends */
        sigemptyset(&broken_pipe);
        sigaddset(&broken_pipe, SIGPIPE);
        pthread_sigmask(SIG_BLOCK, &broken_pipe, NULL);
        sc_lock();
        sc_leave_all();
    }
    exiting = true;
    if (may_lock) sc_unlock();
    while (unlocked_users > is_user) usleep(1000);
}

/* Exit handlers run in reverse order, so OpenSSL must have registered any of its own by now. */
static void register_handler(void) {
    OPENSSL_init_crypto(OPENSSL_INIT_NO_ATEXIT, NULL);
    owner = getpid();
    atexit(stop_clients);
}

void sc_watch_for_exit(void) {
    static pthread_once_t once = PTHREAD_ONCE_INIT;
    pthread_once(&once, register_handler);
}
