// Preloaded into an endpoint. Each line of $BAD_SECTORS is an inode and an offset, and reads of that page give EIO.
#define _GNU_SOURCE
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

ssize_t pread64(int fd, void *buffer, size_t bytes, off64_t start) {
    struct stat file;
    long inode, offset, end = start + bytes, hits = 0;
    FILE *list = fstat(fd, &file) ? NULL : fopen(getenv("BAD_SECTORS"), "re");
    while (list && fscanf(list, "%ld %ld", &inode, &offset) == 2)
        hits += inode == file.st_ino && start < file.st_size && start / 4096 <= offset / 4096 && offset / 4096 * 4096 < end;
    if (list) fclose(list);
    if (hits) errno = EIO;
    return hits ? -1 : syscall(SYS_pread64, fd, buffer, bytes, start);
}
