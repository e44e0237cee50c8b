// Preloaded into git, which has no setting for TCP_NODELAY. Nagle's algorithm costs each fetch two round trips.
#define _GNU_SOURCE
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

// Accepted sockets inherit the option from their listener. For other protocols setsockopt fails without effect.
int socket(int domain, int type, int protocol) {
    int descriptor = syscall(SYS_socket, domain, type, protocol);
    int is_enabled = 1;
    if (descriptor >= 0) setsockopt(descriptor, IPPROTO_TCP, TCP_NODELAY, &is_enabled, sizeof is_enabled);
    return descriptor;
}
