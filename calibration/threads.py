"""threads.py PID: each 2 s, the CPU time, run delay and slices of that process's descendants, by kind of thread."""
import sys,os,time,json,glob,collections
def family(p):
    yield p
    for f in glob.glob(f'/proc/{p}/task/*/children'):
        try: kids=open(f).read().split()
        except OSError: continue
        for k in kids: yield from family(k)
while os.path.exists(f'/proc/{sys.argv[1]}'):
    s=collections.defaultdict(lambda:[0,0,0]); t=time.monotonic()
    for p in family(sys.argv[1]):
        try:
            c=open(f'/proc/{p}/comm').read().strip()
            for d in glob.glob(f'/proc/{p}/task/*'):
                k='relay' if c[:7]=='scree r' and c[7].isdigit() else c+'/'+open(d+'/comm').read().strip()
                s[k]=[a+int(b) for a,b in zip(s[k],open(d+'/schedstat').read().split())]
        except OSError: pass
    print(json.dumps([t,s,open('/proc/stat').readline()]),flush=True); time.sleep(2)
