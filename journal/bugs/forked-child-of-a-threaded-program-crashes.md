# A forked child of a Python program with many threads crashes (open)

- **Found by** an independent test of the clients.
- **How it showed.** The parent had open clients and 30 idle threads. Its children ran a short thread, and then made their own producers. 21 of 140 died of SIGSEGV.
  It was 2 of 40 before [the small stacks](forked-children-abort-beside-waiting-readers.md), so that fix has made this case worse.
- **Cause.** When a thread of the child ends, glibc trims its cache of stacks to 40 MiB, and unmaps inherited ones that grpcio still points to.
  With `GLIBC_TUNABLES=glibc.pthread.stack_cache_size=4000000000`, none of 60 died.
- **Fix.** None was built. The small stacks stay, since without them children abort in programs that have no threads of their own.
  Ending all calls at a fork avoids both crashes, but starved the parent's heartbeats and hung its signal handlers.
- **Test.** `tests/open_bugs/clients/forked-child-of-a-threaded-program-crashes.py` is expected to fail.
