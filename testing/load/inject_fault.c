/* Usage: inject_fault DIRECTORY LOG KIND INDEX COMMAND...  (x86-64 Linux)
   Counts the modifying system calls of all threads of COMMAND below DIRECTORY, and appends each to LOG. At call INDEX,
   KIND `kill` sends SIGKILL before the call, `eio` fails that call, and `enospc` fails every later allocating call.
   KIND `outage` fails every later call, `burst` the next 3, and `full_burst` the allocating ones of the next 12.
   With FAULT_READS it counts reads, opens, stats and listings instead, and with FAULT_PATH only paths that contain that text. */
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/prctl.h>
#include <sys/ptrace.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <sys/user.h>
#include <sys/wait.h>
#include <unistd.h>
/* `operand` is f for a descriptor, p for a path, and a for a directory descriptor with a path. */
#define CALL(name, operand, allocates) {SYS_##name, #name, operand, allocates}
static struct { int number; const char *name; char operand; int allocates; } calls[] = {
    CALL(write, 'f', 1), CALL(pwrite64, 'f', 1), CALL(writev, 'f', 1), CALL(pwritev, 'f', 1), CALL(fsync, 'f', 0), CALL(fdatasync, 'f', 0),
    CALL(syncfs, 'f', 0), CALL(ftruncate, 'f', 0), CALL(fallocate, 'f', 1), CALL(copy_file_range, 'f', 1), CALL(fchmod, 'f', 0), CALL(utimensat, 'f', 0),
    CALL(rename, 'p', 0), CALL(renameat, 'a', 0), CALL(renameat2, 'a', 0), CALL(unlink, 'p', 0), CALL(unlinkat, 'a', 0), CALL(linkat, 'a', 1),
    CALL(mkdir, 'p', 1), CALL(mkdirat, 'a', 1), CALL(openat, 'a', 1), CALL(read, 'f', 0), CALL(pread64, 'f', 0),
    CALL(statx, 'a', 0), CALL(newfstatat, 'a', 0), CALL(getdents64, 'f', 0), CALL(rmdir, 'p', 0)};
enum { CALL_COUNT = sizeof calls / sizeof *calls };
int main(int count, char **arguments) {
    const char *directory = arguments[1], *kind = arguments[3];
    int fault_index = atoi(arguments[4]), index = 0, status;
    pid_t child = fork(), thread;
    if (!child) {
        struct sock_filter filter[CALL_COUNT + 3] = {BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 0)};
        for (int i = 0; i < CALL_COUNT; i++) filter[i + 1] = (struct sock_filter)BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, calls[i].number, CALL_COUNT - i, 0);
        filter[CALL_COUNT + 1] = (struct sock_filter)BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW);
        filter[CALL_COUNT + 2] = (struct sock_filter)BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_TRACE);
        ptrace(PTRACE_TRACEME, 0, 0, 0);
        raise(SIGSTOP);
        prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0);
        prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &(struct sock_fprog){CALL_COUNT + 3, filter});
        execv(arguments[5], arguments + 5);
        _exit(127);
    }
    FILE *log = fopen(arguments[2], "w");
    setlinebuf(log);
    waitpid(child, &status, 0);
    ptrace(PTRACE_SETOPTIONS, child, 0, PTRACE_O_TRACESECCOMP | PTRACE_O_TRACECLONE | PTRACE_O_TRACEFORK | PTRACE_O_TRACEVFORK | PTRACE_O_TRACEEXEC | PTRACE_O_EXITKILL);
    ptrace(PTRACE_CONT, child, 0, 0);
    while ((thread = waitpid(-1, &status, __WALL)) > 0) {
        if (!WIFSTOPPED(status)) {
            if (thread == child) return WIFEXITED(status) ? WEXITSTATUS(status) : 128 + WTERMSIG(status);
            continue;
        }
        if (status >> 16 == PTRACE_EVENT_SECCOMP) {
            struct user_regs_struct registers;
            char link[64], base[1024] = "", name[512] = "", path[1600];
            int i = 0;
            if (ptrace(PTRACE_GETREGS, thread, 0, &registers)) continue;
            while (calls[i].number != registers.orig_rax) i++;
            char operand = calls[i].operand;
            if (operand == 'p' || (int)registers.rdi == AT_FDCWD) sprintf(link, "/proc/%d/cwd", thread);
            else sprintf(link, "/proc/%d/fd/%d", thread, (int)registers.rdi);
            if (operand != 'f') process_vm_readv(thread, &(struct iovec){name, 511}, 1, &(struct iovec){(void *)(operand == 'p' ? registers.rdi : registers.rsi), 511}, 1, 0);
            if (*name != '/') readlink(link, base, 1023);
            sprintf(path, "%s%s%s", base, *base && *name ? "/" : "", name);
            int is_counted = !strncmp(path, directory, strlen(directory)) && !strstr(path, "-shm");
            int is_read = strstr(calls[i].name, "read") || strstr(calls[i].name, "stat") || calls[i].number == SYS_getdents64;
            if (calls[i].number == SYS_openat) is_read = !(registers.rdx & O_CREAT) || !access(path, F_OK);
            if (calls[i].name[0] == 'm') is_counted &= !!access(path, F_OK);
            if (is_read != !!getenv("FAULT_READS")) is_counted = 0;
            if (getenv("FAULT_PATH") && !strstr(path, getenv("FAULT_PATH"))) is_counted = 0;
            if (is_counted) {
                fprintf(log, "%d %s %s\n", index, calls[i].name, path + strlen(directory));
                int error = (!strcmp(kind, "eio") && index == fault_index) || (!strcmp(kind, "outage") && index >= fault_index) || (!strcmp(kind, "burst") && index >= fault_index && index < fault_index + 3) ? EIO : (!strcmp(kind, "enospc") || (!strcmp(kind, "full_burst") && index < fault_index + 12)) && index >= fault_index && calls[i].allocates ? ENOSPC : 0;
                if (!strcmp(kind, "kill") && index >= fault_index) error = EIO, kill(child, SIGKILL);
                if (error) registers.orig_rax = -1, registers.rax = -error, ptrace(PTRACE_SETREGS, thread, 0, &registers);
                index++;
            }
        }
        ptrace(PTRACE_CONT, thread, 0, status >> 16 || WSTOPSIG(status) == SIGSTOP ? 0 : WSTOPSIG(status));
    }
    return 2;
}
