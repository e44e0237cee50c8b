# Bug: checks-3
# Requires: cc
"""`sync --timeout` must exit with status 3 while a name lookup never returns.

A preloaded library replaces the resolver, so no query is sent. With --control the lookup fails at once.
"""

from file_driver import *

RESOLVER_SOURCE = """
#include <fcntl.h>
#include <netdb.h>
#include <string.h>
#include <unistd.h>
int getaddrinfo(const char *host, const char *service, const struct addrinfo *hints, struct addrinfo **result) {
    if (host && strcmp(host, "relay.invalid") == 0) {
        close(open(MARKER_PATH, O_CREAT | O_WRONLY, 0600));
        while (IS_BLOCKING) pause();
    }
    return EAI_AGAIN;
}
"""

root = create_root()
relay, alice = Relay(root), Device(root, "alice")
library_path, marker_path = root / "resolver.so", root / "lookup-started"
definitions = [f'-DMARKER_PATH="{marker_path}"', f"-DIS_BLOCKING={int(not IS_CONTROL)}"]
subprocess.run(["cc", "-shared", "-fPIC", *definitions, "-xc", "-", "-o", library_path], input=RESOLVER_SOURCE, text=True, check=True)
alice.run_command("init", alice.directory)
alice.run_command("remote", "add", relay.url.replace("127.0.0.1", "relay.invalid"))

# On a loaded machine, a timeout can expire before the lookup starts.
for timeout_s in (2, 8, 30):
    try:
        status = alice.run_command("sync", "--timeout", timeout_s, expected=None, prefix=["env", f"LD_PRELOAD={library_path}"]).returncode
    except subprocess.TimeoutExpired:
        status = None
    if marker_path.exists():
        break
require_condition(marker_path.exists(), "sync did not call getaddrinfo")
report_result(status == 3, "exit status 3", f"exit status {status}")
